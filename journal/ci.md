# Making CI dependable

**Result.** Each check that runs in real time books processors, and no other such check can use them. A drill shares its own with nothing.
Each failure is listed at the end with its reasons, the load, the longest sync, and the time that the machine's host took.
No test's own limit, timing, workload or seed changed. A model that wrote none of this checked the first version, by reading.

## The problem

CI refused three changes in a row, each for other tests. Five groups of tests ran at once, at a load of 350 on 32 cores. A drill booked cores, but ran on any.

| what failed | cause |
| --- | --- |
| `TestInBrowsers`, with empty files | [The first save raced the first dial](bugs/bug-950-first-save.md) |
| `TestInBrowsers`, closing too soon | [The page joined two reads of its state](bugs/bug-970-two-copies-of-a-post.md) |
| `TestTwoCensorsBesideADeadServerKeepNoDealerOut` | [A starting client asked only a dead server and two censors](bugs/bug-601-dead-backup.md) |
| `TestASlowLogCostsNoRoundUnlessClientsWereKeptOut` | [A round saw a block before the outage that it ended](bugs/bug-790-outage-seen-late.md) |
| `TestPostsComeOutAgainFromOneSoundDisk` | [The test raced the servers](bugs/bug-740-test-raced-lost-roots.md) |
| `TestInBrowsers`, with no network | Probably [a line that was lost in a stall](bugs/bug-1010-line-lost-in-a-stall.md) |
| Three tests of the server | [They raced it](bugs/bug-1011-three-tests-raced.md) |
| *overfull-whole* | It ran beside *bench*, on the same cores. Its swarm was 2.5 s late for want of a core, and four clients missed a round. That the one caused the other is inferred |
| The server's tests, with "file too large" | One test limits the size of every file of its process. The log of `go test` had outgrown that limit, which [now allows for it](changed-tests.md#a-second-reading-of-the-changes-after-6a51bb91) |
| `TestSmoke` | It ran at that load of 350, and a round took 8.1 s of 8. It is now among the drills |

## What was tried

| option | result |
| --- | --- |
| Keep the checks that only compute on the cores that nobody has booked | Built, in 4a9672a7, and stopped after 19 minutes. They had four cores, one hit Go's limit of ten minutes, and the booked cores were half idle. The run would have taken about 75 minutes |
| Let those checks use idle time on any core, except beside drills and timed tests | Chosen. They give way at once, though they still share the disk and the host |
| Book 4/3 of each drill's former share | Not run. It would take about 31 minutes, and would ease the drills that flood |

**A wrong guess.** We took the 32 cores to be ours. For ten minutes the host took over half of their time, and the machine got 11 to 21.
Idle priority means nothing to the host, so that work took its share from the tests. `TestARunningServerOutlivesTheDeletionOfItsKeysFolder` then failed under the race detector, with a log that made a block in about 10 s.
So that work pauses while the host is crowded. Its packages get 60 minutes, where some had 10 or 30.

Starting fewer drills did not help, because the host took much the same share of each core. While it took from a quarter to a half, three drills failed:

| drill | cores | what broke |
| --- | --- | --- |
| *surge* | 16, full for 55 s | Its swarms ran 28 s late. One round lacked 1,613 clients, and three aborted |
| *starve* | 6 | One round aborted, since the log was slow and callers queued |
| *starved* | 7 | One client had no receipt in one round |

No post was lost. So the largest drills book 22 or 24 cores. On a crowded host they wait, as do those with a quota, and the others get twice their cores. Nobody else has read these last changes.

That is not always enough. With 16 cores each, and about 60% of their time taken, *traitors-whole* and *treason* each had a round take over two periods as their flood began.
*Treason* then passed at 53e2710c and with the later fixes, side by side, with slowest rounds of 4.2 and 4.4 s. So those fixes are probably not the cause.

After their fixes, three of those that run in virtual time each passed 20 times running: the slow log under the race detector, the two censors beside a dead server, and the copied folders.

## Still not dependable

- A host that becomes crowded in the middle of a drill can still fail it. We did not excuse such runs, or play them again.
- `TestSixSoundServersGoOnWithinTwoPeriodsOfTheWord` allows 4 s of real time. It failed once on four shared cores, under forced pauses of up to 3.5 s. It needs a virtual clock.
  `TestRoundsComeAgainAfterThreeClocksJumpedAhead` failed in that run too, when its log stood still for about 30 s. Want of CPU is inferred: each passed twice with the same pauses on free cores.
- *floods* keeps [a limit that leaves no room](flaky-tests.md#drills).
- The step `mutate` still gives a test five runs in which to fail. It prints `UNSTEADY` for each that needs a second, so that those can be mended and the repeats removed.
