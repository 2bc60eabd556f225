# Who can still abort rounds or thin the crowd

**Result: within the budget of two faulty servers, two bugs still let members abort rounds at will: a real flood, and filling the seats.** Neither has a fix or a proof, so both are known issues.
This goes through each such entry in the list of bugs that was made at 77fa7de7. It was made by reading the tests and the marks.

| entry | faults | state | evidence |
| --- | --- | --- | --- |
| `whole-overfill`, `whole-jam` | members | mended by [the rescue](rescue.md) | `TestColludersCannotAbortAWholeTableByOverfillingIt`, `TestJammersKeepNoPostOutOfAWholeTable` |
| `entry-burst` | two liars, members | mended by [batches](batches.md) | `TestABurstOfMembersAtOneEntryAbortsNoRound` |
| `copies-beside-absent` | three | mended: the ledger refuses a copy | `TestTwoLiarsGetNoHeadersOfTwoCopiesAdmitted` |
| `long-silence` | two liars | aborts no round with factored tables. Its cause is [unknown](bugs/bug-105-short-silence.md) | `TestASlowLogCostsNoRoundUnlessClientsWereKeptOut` |
| `kept-out` | two liars | [see its file](bugs/bug-30-kept-out.md) | `TestCensorsThatReadLateCostNoRound` |
| `unnoticed-loss` | three | one broken link is mended. For two, [no rule can do it](bugs/bug-212-unnoticed-loss.md#what-is-left), but a tunnel could | `TestCensorsGainNothingByAServerThatIsCutOffFromAnEntry` |
| `broken-link` | three | mended for a member at one liar. [Open](bugs/bug-211-broken-link.md) for one who uploads at both liars and the entry beyond the link | `TestABrokenLinkDoesNotLetLiarsAbortARound` |
| a growing crowd | three, or the network | [open](bugs/bug-225-growing-crowd.md) beside a server that can open no packet | `TestACrowdThatGrowsSlowlyDoesNotPointToAnOldPostsSender` counts the suspects |
| feigned and unseen queues | members; overload | [narrowed](bugs/bug-1030-feigned-queue.md), and open | `round/heldup_test.go` |
| slow clients, and cut ports | the network | [no fix](bugs/bug-103-thin-by-steps.md#what-no-rule-can-do): they look like clients who left | `TestAFallenCrowdIsNotPublished` |
| members who leave together | a quarter of the crowd | no fix, see below. Three rounds in 21 | `TestMembersWhoComeAndGoAbortThreeRoundsIn21` |
| members who fill seats | members | [open](bugs/bug-1370-full-seats.md), see below | `TestMembersWhoHoldEverySeatAndSendNothingAbortNoRound` |
| members who use up the allowance | 131,072 members | [not mended](bugs/bug-721-batchless-rosters.md). That is more members than the promises are for | `TestTrapAnEntryThatWasHeldBackDoesNotVouch` |
| a very slow link | two liars, and that link | [open](bugs/bug-1371-slow-link.md). No round comes out | `TestAVerySlowLinkBesideTwoLiarsStopsNoRound` |
| shares asked again | two liars | [mended](bugs/bug-1374-repeated-shares.md) | `TestTwoPeersWhoAskAgainInTurnLeaveAServerHalfOfItsTime` |
| a member and a liar delay the close | one liar, one member | late, and neither thin nor aborted. [Open](bugs/bug-1261-slow-close.md) | `TestLiarsAndMembersCannotAbortARoundByWhoIsAbsent` |
| floods of posts | members | late, and neither thin nor aborted. [Blame would name honest senders](bugs/bug-35-whole-jam.md#why-the-jammers-are-not-searched-for) | |
| `short-of-cpu`, `slow-recovery` | overload | the first is [eased](bugs/bug-660-short-of-cpu.md) and open, and the second mended. See also [bug 894](bugs/bug-894-thin-after-restart.md) | *starved, starve, starve-restart* |
| `short-period` | two liars | [refused](bugs/bug-106-short-period.md), and open | `TestSprint` |

## Members who leave together

In one run the network cuts off over a quarter of the crowd, who are honest. In another those same members are hostile, and stop sending. No server can tell the runs apart.
So any rule that aborts the first round aborts the second. All that can be chosen is how often, and three in 21 is that choice.

## Members who fill seats

In one run more honest members come than a server has seats for. In another the members in the seats are hostile, and behave alike. A round that is published in the first run is thin, so the rule aborts both.
Seats for every member would end it, and an operator can [add fronts](../docs/operators/fronts.md). Nothing makes a federation do so, so this is no proof that there is no fix.
