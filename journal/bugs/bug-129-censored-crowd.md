# Two censors beside a server that was down could thin a round

A tester of the promises found the first two cases, with real servers. A reviewer of [bug 27](bug-27-thin-round.md)'s fix found the third by reading.

## How it showed

In the simulation, two censors vouched for a round and kept clients out, while a third server was down. All 28 clients kept trying.

| kept out | the round | now |
| --- | --- | --- |
| 6 | was published with 22 | is published with 28 |
| 24 | aborted as *too few*, though servers were the cause | is published with 28 |
| 24, after 20 stalled rounds | was published with 4 | see [bug 103](bug-103-thin-by-steps.md) |

With real servers, one round was published with 414 clients and lacked 139 or more. Another aborted as *too few* with 364, while 542 kept trying.

## Cause

Admission took five holders, and only four honest servers were up. Five servers vouched, so only the rule on fallen crowds was left. It cannot tell clients that were kept out from clients that have left.

## Fix

**A server that is absent counts as a holder of everything.** It is one of the two that may be faulty, so it might have claimed that anyway.
Servers name the absent ones in the log before they vote, and the close admits whoever lacks only their holdings. See [Absent servers](../../docs/protocol/round.md#absent-servers).

Three things keep the censors from getting round it, when they also choose the blocks or an absent server comes back:

- A server vouches to the end only once its Holdings are in the log.
- It votes only once its Absent is.
- It says Audited only once the seeds that it has repaired are on its disk.

These were considered, and not built:

- Abort when a submission has four holders beside a server that is down. One member could then abort every round, by spoiling its packets for two honest servers.
- Let those two say that the packet was bad. Censors would say the same. A proof would have to open the packet, and a lying entry could so learn a third server's seeds.
- Repair before admission, and abort if that does not admit the client. Members could make more repairs than fit in any wait.

## Cost

- A new statement, and seven bytes for each open round in a snapshot.
- If a server is absent and some upload is not admitted, the close takes one more block.
- If a server falls silent after its first Vouch, and some upload is not admitted, the close waits for half a period. One liar and one member can cause that in every round.
- A client that is admitted at the close gets its receipt after the deadline, or not at all. It then settles the round by the digests.
- Two liars and a member can have a round given up, if an honest server is named as absent. They could already abort such a round by not vouching, with two exceptions.
  An honest server whose first Vouch is a quarter of a period late is now named, where three quarters were allowed. So is one to which [a forward was lost twice](bug-211-broken-link.md).
- Two liars beside an absent server could repeat the post of a copied folder. That is [bug 180](bug-180-copies-beside-absent.md).

## What is left

The third server's trouble must show: see [bug 212](bug-212-unnoticed-loss.md).

## Test

`TestTwoCensorsBesideAServerThatIsDownKeepNobodyOut` has the first two cases. It replaces two marked tests, which asked for an abort.
`TestCensorsGainNothingByAServerThatFailsAfterItHasVouched`, `TestCensorsGainNothingByAServerThatMissesForwards`, `TestCensorsWhoChooseTheBlocksKeepNobodyOut` and `TestLiarsAndMembersCannotAbortARoundByWhoIsAbsent` attack the fix.
`TestAnAbsentServerCountsAsAHolder`, `TestAServerNamesAPeerAsAbsentOnlyAfterWaitingForIt` and `TestAServerSaysAuditedOnlyWithItsSeedsOnDisk` have its parts. In the schedules, liars name honest servers as absent.

With real servers, the workload *chosen* had all 200 clients in each round, beside two censors and a server that was killed. *keyless* and *restart* passed too.
