# Two censors kept chosen clients out of a round

This is mended in part. The rest is the known issue `kept-out`.

## How it showed

The review of b1f8cdc found it.

Two censors were a client's first choices. They took its upload and dropped it. The client missed a round at a round trip of 600 ms, at 64 kbit/s, at a period of 12 s,
and with whole tables at 512 kbit/s.

## Cause

The latest first offer was 9 s before the deadline, and each censor got 3.5 s. That left 2 s for the third try, which needs a connection, a handshake and all the roots.

## Fix

[The fix of bug 29](bug-29-own-offers.md): an earlier start, and a third of the time for each server.
Two such censors now cost no round at a round trip of 600 ms, at 32 kbit/s with the widest table, at 512 kbit/s with whole tables, or at a period of 10 s.

Two cases are still open:

- **Periods under 10 s.** A turn lasts 2 s at least, so three do not fit. Trying two servers side by side would double a crowd's handshakes just when the servers are slow.
  That was not tried, because overload does not yet pass by itself.
- **Censors that ask late, on the slowest lines.** A censor says *send* at the end of its turn, so that its upload shares the line with the honest server's.
  That costs one round at 32 kbit/s with the widest table, and at 512 kbit/s with whole tables. At four times those speeds it costs none.

## Cost

See bug 29.

## Test

In `client`: `TestCensorsCostNoRoundOnARealLine`, and `TestADeclineNearTheDeadlineCostsNoRound` with both kinds of table. Both failed before the fix.
Still marked are the first test's case at 4 s, `TestCensorsThatHideRecordsCostAtMostTwoRounds`, and two cases of `TestCensorsThatAskLateCostNoRound`.
