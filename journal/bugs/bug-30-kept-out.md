# Two censors kept chosen clients out of a round

This is mended, except for censors that read late on the slowest lines, before the client has [a head start](#a-head-start). That is the known issue `kept-out`.

## How it showed

The review of b1f8cdc found it.

Two censors were a client's first choices. They took its upload and dropped it. The client missed a round at a round trip of 600 ms, at 64 kbit/s, at a period of 12 s,
and with whole tables at 512 kbit/s.

## Cause

The latest first offer was 9 s before the deadline, and each censor got 3.5 s. That left 2 s for the third try, which needs a connection, a handshake and all the roots.

## Fix

[The fix of bug 29](bug-29-own-offers.md): an earlier start, and a third of the time for each server.
Two such censors now cost no round at a round trip of 600 ms, at 32 kbit/s with the widest table, at 512 kbit/s with whole tables, or at a period of 10 s.

Two more changes mended what that left.

**Censors that ask late.** A censor said *send* at the end of its turn, so that its upload shared the line with the honest server's. That cost a round at 32 kbit/s with the widest table, and at 512 kbit/s with whole tables.
The wait for a reply is now shorter than the turn, by the time that the upload takes on such a line. The time that is saved goes to the third server.
The client still uploads on a late *send*, because its own line may be what was slow. Whole tables also needed 3 s more of reserve, which came out of the spread.
No cut-off has moved, so the rules for cancelling and retrying are as they were.

**Short periods, and censors that hide records there.** A turn lasts 2 s at least, so three did not fit in a period under 10 s. The first two turns now end a *last turn* before the deadline, and the later servers are tried side by side.
A client that began late does not hurry so, since the whole crowd is then late. The period can still be too short for the log: see [bug 106](bug-106-short-period.md).

## Censors that read late

A censor can ask at once, and shut its receive window until the third server has the line. The client's kernel then sends it the rest. We found this when we attacked the fix above.
It costs a round at 32 kbit/s with the widest table, and at 512 kbit/s with whole tables. At twice those speeds it costs none. Each miss demotes one censor.

The client cannot tell such a server from an honest one on a slower line. A factored upload fits in the kernel's buffer, so it cannot even see that bytes are waiting. Five fixes were built, and played on the tests' model of a line. None was kept.

The table has the rounds missed of 12. The censors shut their windows for 3, 5, 7 or 9 s, and the worst is shown. The other columns have seven honest servers.

| | censors, widest table, 32 kbit/s | censors, whole tables, 512 kbit/s | widest table, 20 kbit/s | widest table, 16 kbit/s | whole tables, 200 kbit/s |
| --- | --- | --- | --- | --- | --- |
| as it is | 1 | 1 | 0 | 0 | 0 |
| reset each connection at the end of its turn | 3 | 0 | 2 | 12 | 12 |
| reset the first two when the third turn begins | 1 | 0 | 3 | 3 | 5 |
| reset only those that are still writing then | 1 | 0 | 0 | 0 | 0 |
| end the first two turns after 3 s | 0 | 0 | 0 | 4 | 11 |
| end them sooner by the time of an upload | 0 | 0 | 0 | 3 | 7 |

The censors cost a client one round, and are then demoted. Four of the fixes keep a slower line out again and again, with no censor at all.

Resetting only those that are still writing looked free, for whole tables. But the censors can be the first and the third choice. The first slows the honest upload, and the client then resets that one.
At 512 kbit/s that cost a round in 3 of 18 tries, and at 400 kbit/s in 8. Today it costs none.

Turns of 3 s also fail `TestTrapOneSlowBlockCausesNoSecondUpload`. The last fix loses a round at 32 kbit/s to censors that hold back the header instead, which today they cannot.

## A head start

Censors can release two more uploads into the third turn, and no more. So a client that starts at the cut-off, and keeps the shortest turns that anyone has, leaves room for all three.
With windows shut for 3 to 13 s, missed rounds fell from 5 of 24 to none for dealings at 32 kbit/s, and from 2 of 24 to none for whole tables at 512 kbit/s.

The difficulty is who gets one, since a whole crowd that starts early has lost its spread. We first meant to time the handshake. A model that reviewed that showed that it measures round trips, so that everyone on Tor would seem slow.

- A whole table's body shows the line's speed, so only clients that have been slow get one.
- A dealing fits in the kernel's buffer, and shows nothing. Every client that was in the round before gets one. Renewals are spread over many rounds, so those are few.

- A client that has just started, or has missed a round, deals too. It gets one if its newest record is of a published round, since the crowd was in that, and has no need to deal. That took the first round from 2 misses in the same 48 tries to none.
  The record may be two rounds old, or a censoring entry could keep back the newer. A claim that three servers have denied gets none, since everyone's may have been.

- A model that wrote none of the code kept 6 of 6 clients out behind a local proxy, which took each body at once. A line whose speed cannot be seen now counts as slow. So does one whose receipts come from a server that lacks the whole body, which would have let a liar make any line seem fast. `TestALineWhoseSpeedCannotBeSeenIsSlow` has those. With whole tables, proxied clients thus lose their spread.

The same model kept out 5 of 5 at 320 kbit/s, since the third turn then has no room for three bodies. `TestCensorsThatReadLateCostNoRoundOnTheSlowestLines` is marked for that.
That also leaves a dealing just after an aborted round or a denial, and a line that has just become slow. There the whole crowd may be in the same state, and nothing that a client sees tells a slow line from busy servers.
Up to a quarter of a crowd that comes back from an outage can now deal early together. That was not measured.
A head start costs no bytes, unless receipts are late. The second upload then comes as soon as for a client that drew the end of the spread.

### When a quiet table grows

One case of `TestCensorsThatReadLateCostNoRound` passed only by its seed. At 512 kbit/s, 8 of 12 seeds missed the round in which the table grew to 1,000. A small body fits in the kernel's buffer, so the client had never seen its speed. That takes `--quiet-capacity`: otherwise a client's first body is large, and deals.

We tried a head start for every large body on a line that has not been measured. No round was then missed, in 72 runs. We did not keep it. After a quiet spell that is the whole crowd, which would begin its large uploads within half a second, just as news breaks.
That risks thin rounds with no liar at all, and we could not measure it at full size. `TestCensorsThatReadLateCostNoRoundWhenAQuietTableGrows` is marked.

## Cost

See bug 29. Besides:

- Uploads of whole tables reach the servers in 7.5 s, where it was 10.5 s. That was not measured at full size.
- With whole tables, a server that is slow to reply is passed over 2 s to 5 s sooner. With factored tables it is 3 s sooner, but only on a new connection or after a change of keys.
- At periods under 19 s, a client whose receipt is late tries its next servers sooner.

## Test

In `client`: `TestCensorsCostNoRoundOnARealLine`, `TestADeclineNearTheDeadlineCostsNoRound`, `TestCensorsThatAskLateCostNoRound` and `TestCensorsThatHideRecordsCostAtMostTwoRounds`. All failed before the fixes.
Two cases of `TestCensorsThatReadLateCostNoRound` fail without the head start. In `TestCensorsThatReadLateCostNoRoundWheneverTheyRead`, a client's first round failed before the last of those rules, and is marked if it follows an aborted one. `TestAClientThatWasDeniedTakesNoHeadStart` keeps the spread.

The workloads `own-offers`, `dial-up-small` and `undertow-small` then passed, once each on four cores, with nobody left out. `undertow` was not played.
