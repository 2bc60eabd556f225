# A shorter CI

`.ci/run` took 19 min 25 s on 32 cores, with some test results cached: 273 s of checks one after another, and 892 s of drills in three
groups, each of which waited for its slowest. The aim was 15 minutes, with every check and every drill as it was.

**Drills.** One queue now gives each drill cores of its own, so the long, light ones run beside `bench` and `overfull`. Those two get
the 24 cores that they were said to need, where they used to get all 32. To find the light ones we played eight drills on four cores, and sampled each second:

| cores in use | sleeper | censors | overlap | parts | jam | floods | treason | medley |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| mean | 1.0 | 1.5 | 1.5 | 1.5 | 1.8 | 2.8 | 2.8 | 3.2 |
| 95th percentile | 1.5 | 2.2 | 2.1 | 2.5 | 3.5 | 4.0 | 3.9 | 3.9 |

All passed, but only the first four had room to spare, and only they get four cores. We had guessed that `medley`, with 50 clients, would be the lightest.
A model of the queue, with each drill's time varied by about 10 s, gives 672 s on average and 698 s at worst.

**Checks.** The cross-builds, the fallback arithmetic and the simulation have no clock, so they run at idle priority while the tests wait.
With `GOGC=300`, 500 schedules took 70 s of CPU on eight cores, against 87 s.

**Not done.** The tests are not run beside the race tests, or beside drills. With the race detector on eight cores, two tests already failed for want
of CPU: `TestAFloodSparesAPeersHandshake`, whose flood then outlasts the lobby's three seconds, and `TestReturningServerBorrowsSums`.
Both have since been mended, and the replacements checked by someone else.

These figures add up to about 14.5 minutes. The first real run on 32 cores took 15 min 7 s, and failed: the race detector itself crashed in the client's tests, by a known
bug of Go's with virtual clocks (golang/go#78156). Those tests now run on one thread under the detector.

The next two runs failed under the detector too, each in a test that assumed a brisk log. With a test for every core, and seven servers in each, a first block took up to 30 s.
`TestForwardsWaitForASilentLog` enrolled before the log had started; it now waits, and has a period of two minutes so that its round cannot close under it.
`TestAnExcludedClientGetsNoSeatAndNoRoom` asked a server that had the round from a peer before its own ledger had the verdict; it now waits for that block.
We also ran fewer tests at once (d2b951b), and took that back: the load is what showed these two mistakes.
