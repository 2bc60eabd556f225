# At a period of 5 s, two liars abort rounds

A real federation can no longer choose a period under 20 s. Such a period is still unsafe for those that have one: that is the known issue `short-period`.

## How it showed

An independent check of the promises found it, with the workload *sprint*. Three runs had 3, 0 and 2 rounds that aborted as stalled, with only two faulty servers.
The review of b1f8cdc had seen it once.

## Cause

A server vouches for a round only if its terms were out half a period before the deadline. They come with the record of two rounds before.
That record needs several blocks, and two liars can hold up the log for about 4 s whenever they propose. Those seconds do not shrink with the period.

## What was tried

- **A later deadline.** We had the ledger put each deadline at least 12 s after the verdict that fixes it. No round of *sprint* aborted, but it had 23 rounds in place of 37.
  Three times none came for 15 s, which breaks `keeps_coming`. So that is a longer period under another name. It would also change the ledger that older blocks give.
- **More time for clients.** They now [try servers side by side](bug-30-kept-out.md) at short periods. That mends censoring on an idle machine, but not late terms.

Vouching for late terms was not tried. Clients could not get in, and the round would be thin where now it aborts.

## Fix

`federation assemble`, `ceremony open`, [`ceremony join`](bug-186-opener-chose-short-period.md) and `vote rules` refuse a period under 20 s, and say why. At 20 s a record has 30 s from its deadline, and each of three turns lasts over 3 s.

- **One machine is exempt.** If every server's address is a loopback one, any period goes. So a rehearsal needs no switch, and no real federation can use one. The demo and the drill lay out their folders without these commands.
- **An older federation runs on.** The file format and the ledger still take any period. `status` and `federation show` advise a vote for a longer one. Its operators can vote on other changes meanwhile.
- **The ledger does not enforce the limit,** because it must replay older votes. A change takes five votes, so three honest operators' programs check it.

## Cost

A real federation cannot have rounds more often than every 20 s.

## Test

`TestOnlyARehearsalMayChooseAShortPeriod` in `internal/ops/operator` and the script `ceremony` failed before the fix.
`TestSprint` is marked `short-period`, and runs only with `LANTERNWALL_DRILLS=sprint`. The drills with faults at such periods keep a mark for `nobody_shut_out`, because a busy machine can still cost a client its last turn.

After these changes *sprint* passed once on four idle cores. With other drills on the same cores it left out 14 clients, and a shorter version left out 53.
Two liars who lied, censored, withheld and obstructed at once cost nothing in nine rounds of 20 s. The slowest record took 5.3 s.
In a later check of *sprint*, one round was out 10.7 s after its deadline, where two periods are 10 s.
