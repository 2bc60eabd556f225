# A large block that came slowly held up the log for minutes

**How it showed.** `TestBlocksGrowWithTheApp` failed under the race detector on a busy machine. Five servers made ten attempts at a block of 3 MB in 90 s, and decided none.
It failed in the same way on one core that it shared with six busy loops.

**The cause.** The timeouts have no cap, so the log would have gone on in the end. But three things put that far off:

- A proposal's timeout grew by 200 ms an attempt, whatever the scale. A block that needs 8 s needs 36 attempts, and each sends a whole new block. The next height starts again.
- After 700 ms every server relayed each part to every peer that was still at that height. So a block that was slow became five times the work.
  The relays went on into the next attempt, where they were useless, and held up its proposal and votes.
- A server that had once proposed at a height relayed everybody's later blocks at once.

| option | |
| --- | --- |
| smaller blocks in later attempts | Not built. It throws away what was sent, at every height, and does nothing for a block that is locked. A slow machine would never decide a large block, which the test demands. It would give shorter waits on a link that stays slow. |
| wait while parts keep coming | Not built. A liar would trickle them. |
| double every timeout | Not built. Liars who have stopped the log beside a dead server would leave it with waits of minutes. |
| double the time for a large block, from the third attempt, up to 32 times | Chosen. Two liars waste only the first two attempts, and those are as before. So is all at scale 1. |

**The fix** is that, and a large part is no longer sent to a peer that has left the attempt, nor relayed to one that has voted for the block.

`BenchmarkSlowLinks` has five servers at scale 4 with full queues, and round trips of 150 ms. One run of three statements each, side by side on a busy machine. The two changes were not measured apart.

| each link | an urgent statement, before / after | the log, MB/s | bytes taken in for each byte logged |
| --- | --- | --- | --- |
| 2 MB/s | 24.3 / 7.9 s | 0.17 / 0.53 | 18.5 / 5.6 |
| 6 MB/s | 3.3 / 4.0 s | 1.28 / 1.05 | 5.4 / 4.9 |

**What is left.** On such links each full block still wastes two attempts. After a long stall at scale 4, a silent proposer costs 9 s more than it did.

**The tests.** `TestALargeBlockSoonGetsTimeAndLiarsGetNone` and `TestOnlyAPeerThatMayNeedAPartIsSentIt`. The test that failed is unchanged.
Beside six busy loops it has passed five times of five: in 92 s while the old code failed, then in 43 s, and three times in about 18 s on a quieter machine. A slow enough machine will still fail it.
