# Three faulty servers can still thin a round, or have the crowd blamed

A tester of the promises found the first two cases, with real servers. A reviewer of [bug 27](bug-27-thin-round.md)'s fix found the third by reading. **All three are open.**

## How it showed

In the simulation, two censors vouch for a round and keep clients out, while a third server is down. All 28 clients keep trying.

| kept out | the round | mark |
| --- | --- | --- |
| 6 | is published with 22 | `thin-by-a-quarter` |
| 24 | aborts as *too few*, though servers were the cause | `too-few-by-servers` |
| 24, after 20 stalled rounds | is published with 4 | `thin-after-stalls` |

With real servers, one round was published with 414 clients and lacked 139 or more. Another aborted as *too few* with 364, while 542 kept trying.

## Cause

Five servers vouch, so only the rule on fallen crowds is left. It reads nothing but the verdicts of the 20 rounds before.
It cannot tell clients that were kept out from clients that have left, and stalled rounds push the usual crowd out of its memory.

## What was considered

Nothing was built. Members could use a tighter rule to abort rounds.
A longer memory would mend the third case. It changes verdicts, so all servers must change together. An attacker would lose little, since the rule ends after three aborts in any case.

## Test

`TestARoundThatServersHaveThinnedALittleIsNotOpened`, `TestARoundThatServersHaveThinnedIsNotCalledTooFew` and `TestTheUsualCrowdOutlastsTwentyStalledRounds` have the three marks.
