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

## Failing by chance

CI then failed once on the drill `jam`, with every promise kept: "the jam caught no honest post". Honest clients draw their cells from
`crypto/rand`, so the seed did not decide that. With gangs in random cells, 60 gangs miss all of 50 posts in 19% of rounds at width 89, and
in 59% at width 118. The gangs now divide the cells among themselves. More colluders were rejected, because over 240 posts the chance term falls.

Someone else checked that, with a model made of the real plan, dropouts, decoder and rule for terms.

| `jam` | runs of the model | no post caught | last post out, of 26 periods |
| --- | ---: | --- | --- |
| random cells | 40,000 | 787, or 2%; we had said 1% | 13 at worst |
| cells divided | 440,000 | none, and never fewer than 3 posts; calculated, under 10⁻⁷ | 9 as a rule, 20 at worst |

The chance term falls all the same, in 37% of runs before the last post is out, and recovers. With a client that forgets a jammed post, the drill fails on delivery.
The check also showed that the threat model understated jamming, for its figures came from random cells. With 1,000 honest posts,
240 colluders delay 0.1% of them in random cells, and 49% when they divide the cells.

**The other drills.** The seed fixes who posts, drops out and stops. Only the cells, each client's moment and the coin for the chance are free.
In at least 8,000 runs of the model each (800 of `bench`), every workload had its posts out with four periods or more to spare, and `overfull` and `quiet` never
aborted more often than they may. We also let a tenth of all submissions miss their round at random, to stand for faults. No post was left in 40,000
runs each, though `crashes` used its last period in three. The model has no servers, so it says nothing of a slow machine.

**The tests.** Of those with real randomness, the likeliest to fail are the tally's: two honest posts draw the same cells in some one of
its tiny tables about twice in 100,000 runs. We left that. What matters is time, and running the race tests on eight crowded cores found three things.

- A real data race: `read --follow` set a field of its reader while slow requests still ran. The detector saw it in 2 runs of 50.
- The server's tests gave an enrolment one connection, which a server keeps for 30 s. Under the detector a block can take that long. They now
  connect again, as the real client does, but only after 30 s. `TestAFloodSparesAPeersHandshake` had the same mistake with three seconds, and has the same cure.
- Under the detector, blocks of a megabyte need about a quarter of a core. `TestBulk` takes 9 s on one core, 38 s on half of one and 160 s on a quarter.
  With less, it, `TestHostileLink` and `TestChaos` ran out of their 90 s for one block. We guessed that relaying made it worse; without it half a core still takes 30 s.
  The server's tests pass with half a core each, and most time out at about a tenth. **Neither is mended:** do not run the race tests on a machine that has other work.

## Starved under the detector

CI failed again in `TestForwardsWaitForASilentLog`: its one offer met a server that was catching up for 200 ms. The cause is the processor. Under the
detector a test of seven servers wants nearly two cores, and `go test` gave it one, which it shared with other packages. On eight cores, eight such tests took 14.4 s on disk,
13.9 s in memory and 13.9 s beside eight loops of idle priority, so it is neither the disk nor the simulation. `GOGC=400` saved no processor time.

| cores for each test | 4 | 1 | 1/2 | 1/4 |
| --- | --- | --- | --- | --- |
| a test takes, as a rule | 4 to 10 s | 9 to 20 s | 30 to 70 s | 27 failed; most never saw a first round |

So the race step again runs fewer tests at once, one for every five cores. We had taken such a limit back because load finds mistakes. It finds them by chance,
and so we looked for them on purpose: by stopping the whole process for 1 to 8 s every few seconds, and with a build whose servers say "catching up" on a quarter of their ticks and whose goroutines nap at random.

| mistake | failed before | after |
| --- | --- | --- |
| two tests made one offer, which a stalled server declines | 8 of 22 | 0 of 24 |
| one upload must bring a receipt, but an entry waits only a period for the body and 3 s for a peer's handshake | 7 in two runs of the package | 0 in three |
| the client's test compared packets' sizes when one client had connected anew | 5 of 25 | 0 of 25 |
| a call between peers had one handshake | 2 of 54 | 0 of 200 |

The rig uploads again only if forwards are overdue and the process has measurably been kept waiting, so on a quiet machine an entry that drops a first upload still fails.
Our first version counted a forward when it was sent. That was too early: a peer may hang up on a slow handshake, or not have begun the round.
Reading the tests also showed a fault in the server. `disk-failing` lapsed 750 ms after a failed write, so a disk that is slow to refuse passed for sound between attempts.
The log's, the page's and the commands' tests survived the pauses unchanged. The drill `smoke` judges real time, so it was not paused.

## Booking too few cores

With factored tables we let drills share all the cores, and booked each one and a half times its mean use. In the first whole run the load reached 200, and two drills
failed for want of a core. A round's work comes all at once, so the mean was the wrong measure. Each now books about twice its mean. The drills take
longer, and CI misses its aim of 15 minutes.

The same run found four tests that nobody had run since a change elsewhere. On two cores, the client's tests had also outgrown Go's limit of ten minutes
for a package. Those with real servers are now in `client/live`.
