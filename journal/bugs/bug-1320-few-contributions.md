# A full round was called too few, and that used up the rule on fallen crowds

**Found by** a model that wrote none of the code, from reading. We reproduced it in the simulation, and with real servers in one process.

**How it showed.** Links spoil the packets of five servers' contributions, which takes more than two faults. The round has all of its clients, and aborts as `too_few`.
After three such rounds the network kept 24 of 28 clients out of another, and that one was **published with 4**.

**Cause.** The audit gave one verdict for two different things. The rule on fallen crowds reads `too_few` with a large enough crowd as its own doing, and stops after three.

**Fix.** With a crowd that is large enough, a server gives no verdict, and logs why. The usual timer then has the round given up. That outcome has no participants, so the rule passes over it.

| option | why not |
| --- | --- |
| Vote for `stalled` | Beside servers of an older program, whichever side loses is reported as lying |
| Name all as absent at the close | Beside a server that is down, contributions may be admitted only by the close itself |
| Vote to give up at once | It saves a period in a rare case, but a server would have two reasons for that vote, and the simulation checks the one |
| Change the rule's count | Old and new programs would reach different verdicts on later rounds |

An older program still votes `too_few`, and that is decided if five vote so. Otherwise all give up, since that timer and the ledger take no notice of an earlier vote.

**Cost.** Such a round ends a period later, or 11 minutes later in rounds of a day. The rounds after it were full.

**Tests.** `TestAFullRoundWithTooFewContributionsIsGivenUp` and `TestTooFewContributionsDoNotUseUpTheRuleOnFallenCrowds` failed before the fix. The simulation also checks that no share is released.
`TestALongRoundWithTooFewContributionsIsGivenUpWithinAnHour` and `TestServersThatSplitOverTooFewGiveUp` have long rounds and mixed programs.
