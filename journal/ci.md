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
The race step now waits for one test, `TestChanceIsExact`, which takes over two minutes on a single core.

These figures add up to about 14.5 minutes. That is a sum, and not a run: the new script was played for real only on 12 cores.
