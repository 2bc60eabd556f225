# Checking the promises from outside

**Testers who had written none of the code checked the system against its documents, six times here, with a second checker, harder workloads and a black box.** No fault that they found lost a post, or published one twice.
[The list of promises](../docs/promises.md) has the last runs. All these testers were inside the project. The second checker has since been [merged into the first](testing.md#one-checker).

They found five faults in the product, which are mended: a record dated before its posts, padded rounds that cost a client its CPU, a restart that counted as a fault after a change of operator, a server that did not recover from a full disk, and a stranded reader.
They also caught several changed tests that had become weaker.

Some failures are not mended. With whole tables, censors can cost a client its round if its uplink or the servers' links are thin. With either kind, periods of a few seconds leave clients out.
Each section is its tester's own account, and "I" is that tester.

- [The first time](#the-first-time)
- [Again, after the last fixes](#again-after-the-last-fixes)
- [A third time, after the work on overload](#a-third-time-after-the-work-on-overload)
- [A fourth time, with real links and real cuts](#a-fourth-time-with-real-links-and-real-cuts)
- [A fifth time, with thin uplinks](#a-fifth-time-with-thin-uplinks)
- [A sixth time, with factored tables](#a-sixth-time-with-factored-tables)

## The first time

The drill's checker was written by those who wrote the drill, and the public workloads are the ones that the code was
tuned on. A mistake that they share would pass. So someone who had written none of it listed the promises from the documents, and wrote
a second checker before reading the first: `check.py`, whose rules are now part of [the drill's checker](../drill/check).

### How the second checker differs

- **Count texts; do not look them up.** When all posts are equal, finding a text in a round proves nothing. So a round's texts must be
  exactly those that senders saw in it, plus at most one of each attacker that it let pass. That catches a doubled post, a lost one and a false retry alike.
- **Time from the deadline, and at every server that is well.** The drill's checker times from the record's own `closed`, and at the
  first reader. That trusts the system for the start of the clock.
- **Check the stall.** The drill's checker only waives rules beyond the budget. This one also requires that nothing is saved or
  published while three servers are down.
- **Leave the drill out once.** Its clients keep their folders in memory and are stopped politely. `blackbox.py` follows the guides with the
  real commands, and kills a client just as `post` has said *waiting*, *queued*, *sending* or *saved*.

Each of the checker's rules fails on a doctored history (`check_test.py`). The black box was run against a client changed to
forget, at a restart, that it had sent a post: it reported 31 breaches, posts out twice among them.

### What it found

**A signed record could be dated before its posts were written.** In *cabal*, round 5 had a `closed` 3.9 s before its deadline, and 2 s
before one of its posts existed; in *fifth* one was 6.1 s early. A block has the time at which the one before it was voted, so the first block
after a stall has a time from before the stall. That was known in the log, but the record passed the time on as the moment at which the round stopped taking
posts, and a reader who saves a round as proof would take it for a date. Both checkers had passed the run: I saw it only when looking
into a slow round. The rule `true_date` came afterwards, and failed on both histories. Since de87d0d a record never says less than its deadline
(`TestRecordIsNeverDatedBeforeItsDeadline`). Changing the ledger's own close time would have done as well, but would have let a round be
decided before it closed.

**A flood's first seconds came close to the limit.** In that same run the log made no block for about 6 s as two servers began to
flood, and a round took 7.7 s of the 8 allowed. The machine's load was 230 to 310, and the flooders' own handshakes took up to 4.7 s to
arrive, so I put it down to want of CPU. I did not prove that. At a load of 115 the same workload's slowest round took 2.3 s.

**Claims without evidence,** now reworded in the guides: Tor and Tor Browser, a laptop's sleep and a change of network, and programs for systems
other than Linux on amd64.

None of the five promises was broken in any run.

### Where I was wrong

- *jam* never caught an honest post: 24 colluders are too few. *brink* never overfilled a round: the table for 10 decoded 79 posts, though its limit
  is 31. Both passed while testing less than they said. I kept them as they were, and added *deep-jam* and *stampede*. The checker prints
  how many rounds were timed, aborted and retried, which is how this showed.
- My first broken client only made its outbox unreadable, so the black box failed for the wrong reason, and I made another.

### The runs

One machine of 32 cores, three drills at a time, shared with other work. *Load* is the load average at the run's end. *Slowest* is from
the deadline, among the rounds that had five good servers. Every run was judged by both checkers.

| workload | first run, and its slowest | at f795501 | load | rounds (timed) | slowest, of the limit | aborted | posts | retries |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| amnesia | de87d0d, load 91: passed, 1.0 s | passed | 38 | 29 (10) | 0.9 of 8 s | 1 gave_up | 560 | 145 |
| away |  | passed | 118 | 53 (43) | 0.3 of 4 s | 2 too_few | 312 | 46 |
| blackouts | 5358b9d, load 276: passed, 1.3 s | passed | 46 | 27 (5) | 0.8 of 8 s | 2 too_few, 1 gave_up | 830 | 171 |
| brink | de87d0d, load 162: passed, 0.6 s | passed | 68 | 29 (29) | 0.3 of 6 s | 6 too_few | 340 | 287 |
| cabal | 5358b9d, load 310: **failed** `true_date`, 7.7 s | passed | 115 | 25 (25) | 2.3 of 8 s | 0 | 480 | 68 |
| censored | de87d0d, load 212: passed, 2.0 s | passed | 87 | 5 (5) | 2.0 of 60 s | 0 | 160 | 0 |
| deep-jam | de87d0d, load 280: passed, 1.1 s | passed | 46 | 19 (19) | 0.8 of 10 s | 0 | 450 | 48 |
| edges | 5358b9d, load 227: passed, 2.8 s | passed | 40 | 29 (29) | 1.6 of 8 s | 0 | 780 | 80 |
| fifth | 5358b9d, load 199: **failed** `true_date`, 2.1 s | passed | 36 | 24 (4) | 1.0 of 8 s | 5 too_few | 560 | 152 |
| hoarders | 5358b9d, load 161: passed, 1.0 s | passed | 74 | 48 (48) | 0.9 of 6 s | 0 | 144 | 40 |
| jam | 5358b9d, load 118: passed, 0.2 s | passed | 52 | 19 (19) | 0.2 of 8 s | 0 | 352 | 35 |
| liar-wipe | 5358b9d, load 233: passed, 1.7 s | passed | 98 | 27 (27) | 1.0 of 8 s | 0 | 720 | 84 |
| long-pause | 5358b9d, load 50: passed, 1.6 s | passed | 53 | 115 (115) | 1.3 of 6 s | 0 | 1368 | 145 |
| rolling | 5358b9d, load 199: passed, 2.2 s | passed | 115 | 25 (25) | 1.6 of 8 s | 0 | 630 | 89 |
| stampede |  | passed | 52 | 30 (30) | 0.7 of 6 s | 1 overfull | 598 | 451 |
| theseus | de87d0d, load 240: passed, 2.7 s | passed | 44 | 26 (26) | 1.4 of 10 s | 0 | 3960 | 463 |
| thin-pipes | 5358b9d, load 208: passed, 2.3 s | passed | 36 | 15 (15) | 1.9 of 16 s | 0 | 360 | 36 |

Between the two, a pass at 2a2817e was stopped after 7 minutes because the server's code had been rearranged. *censored*, *stampede*, *long-pause*, *hoarders* and the black box had
passed; three others were under way.

The black box passed at 5358b9d, at a load of 200 to 300, and at f795501. There `post` was run 638 times and 612 posts were owed; each came out
once, through 50 crashes of clients, 33 stops and 15 freezes.

In *blackouts*, *fifth*, *amnesia* and *away* the aborted rounds are those beyond the budget. *brink* aborts because its own dropouts thin the crowd.

### Changes to tests, checked for their authors

| change | as strict as before? | how I know |
| --- | --- | --- |
| ac47267: `TestTrapOwnOldPrevote` waits for a block on which nobody has voted | Yes. Only the set-up changed | It passed five times of five, and with the defence taken out it failed five of five, waiting for the next block |
| 801b0c2: a lone burst no longer grows the table, and the test of a burst became `TestTableGrowsOnlyForALastingBurstAndReturns` | Yes, for a rule that was changed on purpose. The old way back, 1,400, 1,400, 1,050, 1,000, is still required | It fails without the new rule, without its "lone", and without the way back. But the ledger's tests of the terms missed the rule's two other conditions, so I added `TestOnlyACleanlyCarriedBurstIsIgnored`, which fails without either |
| 3c4624c: `TestChaos` tears and damages files at any depth | Yes. The engine's file had moved into a folder, and would have been spared | In 40 steps the helpers reached it 46 times, and the segments 164 times |
| 1c22a04: the drill excuses a server's exit only on a full disk, until 1 s after that ends | Stricter for every other fault. Looser by that one second, which is the case that had failed; it is fair, since the keeper sees an exit only after it | Read, with its four broken histories. Before and after, it would excuse a *running* server that dies of a full disk, which the guide rules out. So `run.sh` allows no exit at all |

### Not done

Nothing above had over 400 honest clients, or more than one machine, and a kill loses no unsynced write. `wide.json` is for that. The hostile
servers are the drill's, so they try only what their authors thought of, and none bends the log's own consensus messages.

## Again, after the last fixes

A second tester, who had also written none of the code, repeated the check, with the workloads and the checker unchanged. All 17
workloads and the black box passed at f33d994, and again after the fix below, at 6595b4e, where `go test ./...` passed too. They ran five at a time,
at loads of 15 to 112. Nearest to its limit was *cabal*, at 2.4 of 8 s.

**Histories with 50,000 clients,** recorded on separate machines for [the benchmarks](full-links.md#the-first-runs-at-full-size), all passed `check.py`. None had an aborted round.

| workload | commit | rounds (timed) | slowest, of 60 s | posts | retries | convicted |
| --- | --- | --- | --- | --- | --- | --- |
| wide | f33d994 | 15 (15) | 2.4 s | 7,500 | 821 | 29 |
| wide | 7faf25c | 15 (15) | 2.9 s | 7,500 | 828 | 29 |
| full | 7faf25c | 13 (13) | 1.9 s | 9,300 | 988 | 1 |
| power | 435d0a7 | 13 (13) | 2.1 s | 9,300 | 988 | 1 |
| culprits | 435d0a7 | 9 (9) | 2.2 s | 4,500 | 487 | 200 |
| blackout | uncommitted, before bcb67a0 | 9 (4) | 1.7 s; 11.9 s across the cut | 4,500 | 503 | 0 |

Read round by round, they show less than their workloads suggest:

- No round held 1,400 posts. Dropouts cut the burst to 1,342, and *wide* spreads it over two rounds, with 1,185 at most.
- The jam in *wide* caught only its own 30 colluders. No saved post had to be retried in any of the six, so that path has been run only with small crowds.
- Three or four senders in *wide* were told that their cells were jammed, when the count shows that they had missed the round. They had no receipts
  and could not tell. They retried safely.
- The times of the power cuts were written into the histories by hand. In *wide* at f33d994 one machine of clients ran 2.2 s late.

Reading the changes also showed one weakness: [padded rounds](budgets.md#padded-rounds) could cost a client 2.6 s of CPU a round.

## A third time, after the work on overload

Two more testers, who had written none of the code, added two workloads: *stutter*, with stalls just long enough to hold forwards back, and *narrows*, in which
a server with a thin link is made one of only five. In the black box every other client is now the small program, and a server must warn once for each
folder that it lost, and never after a mere kill. The checker is unchanged. Each column is one pass, five at a time; `go test ./...` passed after both.

| workload | at b8a2e4e, and its slowest | at c4bfe2e | load | rounds (timed) | slowest, of the limit | aborted | posts | retries |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| amnesia | passed, 0.8 s | passed | 25 | 30 (11) | 0.8 of 8 s | 1 too_few | 560 | 131 |
| away | passed, 0.3 s | passed | 27 | 53 (43) | 0.3 of 4 s | 2 too_few | 312 | 41 |
| blackouts | passed, 0.7 s | passed | 27 | 28 (6) | 0.8 of 8 s | 3 too_few, 1 gave_up | 830 | 238 |
| brink | passed, 0.2 s | passed | 33 | 29 (29) | 0.3 of 6 s | 5 too_few | 340 | 186 |
| cabal | passed, 2.4 s | passed | 136 | 25 (25) | 2.0 of 8 s | 0 | 480 | 62 |
| censored | passed, 1.8 s | passed | 40 | 5 (5) | 1.8 of 60 s | 0 | 160 | 0 |
| deep-jam | passed, 1.0 s | passed | 92 | 16 (16) | 0.9 of 10 s | 0 | 450 | 62 |
| edges | passed, 1.7 s | passed | 81 | 29 (29) | 1.9 of 8 s | 0 | 780 | 90 |
| fifth | passed, 1.0 s | passed | 35 | 22 (3) | 0.9 of 8 s | 4 too_few | 560 | 134 |
| hoarders | passed, 0.8 s | passed | 44 | 48 (48) | 0.8 of 6 s | 0 | 144 | 42 |
| jam | passed, 0.2 s | passed | 34 | 19 (19) | 0.2 of 8 s | 0 | 352 | 33 |
| liar-wipe | passed, 1.0 s | passed | 136 | 28 (28) | 1.3 of 8 s | 0 | 720 | 83 |
| long-pause | passed, 0.7 s | passed | 40 | 115 (115) | 0.3 of 6 s | 0 | 1368 | 144 |
| narrows (34 Mbit/s) | **failed**, at 14 Mbit/s | passed | 40 | 21 (21) | 2.8 of 16 s | 0 | 2160 | 251 |
| rolling | passed, 1.6 s | passed | 116 | 27 (27) | 1.5 of 8 s | 0 | 630 | 78 |
| stampede | passed, 0.7 s | passed | 41 | 32 (32) | 0.6 of 6 s | 1 overfull | 598 | 465 |
| stutter | passed, 2.9 s | passed | 42 | 34 (17) | 2.3 of 12 s | 1 too_few | 960 | 112 |
| theseus | passed, 1.9 s | passed | 29 | 26 (26) | 1.7 of 10 s | 0 | 3960 | 456 |
| thin-pipes | passed, 2.0 s | passed | 126 | 15 (15) | 1.8 of 16 s | 0 | 360 | 33 |

The black box passed at both. At c4bfe2e 612 posts were owed, through 48 crashes of clients, 34 stops and 16 freezes.

### A link too thin to count

*narrows* first gave server 4 a link of 14 Mbit/s, and **failed**. One of the code's authors judged the test wrong and changed that one number to 34. The
last tester checked the change from the records, and set it to 31. These are all its runs:

| Mbit/s | code | verdict | slowest, of 16 s | aborted | submissions that missed their round | times that server 4 fell behind the log |
| --- | --- | --- | --- | --- | --- | --- |
| 14 | b8a2e4e | **failed** | 17.4 s | 2 gave_up, 2 too_few | 1,098 | 14 |
| 14 | an older server | **failed** | 17.0 s | the same | 1,109 | 13 |
| 14 | c4bfe2e | **failed** | 16.5 s | the same | 1,133 | 13 |
| 34 | c4bfe2e | passed | 2.2 s | 0 | 2 | 0 |
| 34 | c4bfe2e, in the pass above | passed | 2.8 s | 0 | 3 | 0 |
| 31, as it now stands | c4bfe2e | passed | 2.4 s | 0 | 3 | 0 |
| 22, a probe | c4bfe2e | passed | 7.3 s | 0 | 32 | 6 |

The failures broke only `two_periods` and `no_needless_abort`. Every post still came out exactly once.

**Was 14 unfair? Yes, narrowly.** A round is 8 s, so a link of *n* Mbit/s carries *n* MB a round. A forward is 40 KB, and a repair three times that.

| what server 4 must take in from its peers | worked out | measured, at 34 |
| --- | --- | --- |
| with no fault: six sevenths of 360 forwards, the shares and the log | 13.5 MB | 15 MB |
| when two liars leave it out, and it repairs two sevenths of 370 | 22 MB | 21 MB |
| the same, if every client also uploads again whenever its patience allows | 31 MB | |

So the link was 8% short with no fault at all, and a third short against the liars, and [the threat model](../docs/threat-model.md#what-is-claimed) asks for five servers
"whose links can carry the round". Server 4's link was full, and it had fallen behind the log three times, before the first fault. It was a third faulty server.

**That does not make the failure empty.** The first of the two rounds that gave up was uploaded before any fault, and a server that took the oldest round first, or
declined forwards and borrowed sums, might have kept level. Ours never did for long: it stayed behind through the quiet rounds too. So a link a tenth too thin
costs a whole fault, not a tenth of one. That is not mended, and [the list](../docs/promises.md#the-five-promises) now says it. The drill may make it worse than a cable
would: its relay gives connections turns by the chunk, not by the byte, so the log's small messages each wait behind everyone's 16 KiB. That is from reading it, and was not measured.

**Was 34 too easy? By a tenth.** The last row above is the least that must work, and is twice the average rate, as [the guide](../docs/operators.md#sizing-and-bandwidth) asks. It
was chosen before it was played. At 22 the worst round fits only if nobody uploads twice, so nothing says that it must work; it was played once, to see the slack.
But only there did server 4 fall behind. At 31 the workload tests a full link and late receipts, not a straggler.

### What the tests miss

c4bfe2e changed `TestForwardsWaitForASilentLog` along with its rule. It is as strict: with the wait taken out, it fails. But nothing holds the rule's other side. With that
commit's two figures put back, and two more rules for overload taken out, all the tests of `internal/server` passed. The list of promises named the four at that time.

## A fourth time, with real links and real cuts

Another tester who had written none of the code checked [the rules for a full link](full-links.md#three-slow-links-late-or-missing), with both checkers unchanged. There was only one machine, of 32 cores, so the crowd was 10,000.

**Cutting the power without a second machine.** A kill loses no write that the kernel has taken. [`power.py`](../drill/benchmarks/power.py) gives each server an ext4 image, and shuts that down without flushing its journal.
In a first trial a synced file survived, an unsynced one vanished, and an unsynced append was dropped. The script now leaves an unsynced file before each cut, and stops if that survives.
It is kinder than a real cut in two ways: connections are closed, and no sector is torn.

With `clients` set to 10,000 in copies of `blackout.json`, `power.json` and `wide.json`:

    outside/power.py ./lanternwall blackout.json /tmp/blackout 2:0:1234567 4:29:1234567
    outside/power.py ./lanternwall blackout.json /tmp/peak 3:12:1234567
    outside/power.py ./lanternwall power.json /tmp/power 7:12:2
    benchmarks/shaped.sh ./lanternwall wide.json /tmp/wide 760,480,760,760,760,480,480 8
    benchmarks/shaped.sh ./lanternwall outside/workloads/backwash.json /tmp/backwash 740,740,740,740,740,740,740 8

Each cell is one run: its verdict, and the submissions that missed their round. Seconds are the slowest round's, from its deadline.

| | bb851d8, 12 cores each | 6530046, three at a time on 28 cores | edd6748, 14 cores each |
| --- | --- | --- | --- |
| *backwash*, all at 740 | **failed**; 4; 2.8 s | **failed**; 5; 3.2 s | **failed**; 2; 2.6 s |
| *backwash*, servers 2, 5 and 7 at 520 | **failed**; 1,059; 4.6 s | **failed**; 18,455; a round given up | **failed**; 7,705; 26.7 s |
| *squeeze*, all at 740 | passed; 0; 2.0 s | passed; 0; 2.3 s | |
| *wide*, three at 480 | passed; 105; 3.1 s | passed; 88; 4.2 s | passed; 135; 4.3 s |
| *blackout*, two cuts | passed; 2,604; 26.6 s | passed; 1; 26.2 s | passed; 37; 21.0 s |
| all seven cut 23 s into a period | passed; no abort; 21 s | | |
| all seven cut 12 s into a period | passed; 3,206; a round given up | passed; 366; a round given up | |
| *power* | passed; 0; 1.9 s | passed; 0; 1.9 s | |

At 6530046 the cores were 93% to 98% busy at peak ingest, which may have made that column worse. In every column some swarm's timers ran 1 to 5 s late; where I looked, that was mostly just after a round was published.
`run.sh` and the soak were begun at 6530046, and stopped within three minutes because the code had changed.

### Censors, thin links and cuts

**Two censors can cost a client a round, on links as fast as the guide asks. This was not mended then;** [the fifth time](#a-fifth-time-with-thin-uplinks), it did not happen. It happened in all three versions, and at 2dcd052, which left out 16. It was always in the one round in which they also spoil forwards,
so that the others must repair them. Few receipts then come until the last nine seconds. Censors who only withhold cost nobody a round at that speed, in *backwash* or in *squeeze*.

**On thinner links the fixes did not help, and may have hurt.** At 520 the first version was much the best of the three. That is one run each, but the first and the last had cores to spare.

**An abort feeds on a thin link.** At 6530046 the round that was given up left a backlog, which overfilled a round, which doubled the table. Links of 520 cannot carry that table, so four rounds took 18 to 21 s and three of them kept only about 70% of the crowd.
When the drain ran out, 11 posts were still waiting. That run also failed `no_needless_abort`, `never_silent`, `exactly_once` and `texts_add_up`.

**A flaw in the drill, since mended (3885554).** Another 60 posts of that run are in its last round, but count as never seen. When a run ends because its drain is over, the swarms stop a tenth of a second after that round appears, before the senders have verified it.
It can make a run fail falsely, but not pass.

**A cut at peak ingest costs that round,** as the threat model says it may, although no table was malformed. It was given up 32 s after its close, both times. Every sender of a saved post was told, and the median wait rose from 34 to 95 s.
A cut after the uploads had ended cost no round, and every saved post came out in its own.

**After a cut of all seven, receipts take about 10 s to start again.** At bb851d8 the servers began to serve, found the log stalled for a further 1 to 5 s, and began again. When the power came back 13 s into a period, that left so little time that 2,500 clients missed the round.

***cabal* needs free cores.** It had failed three times on eight cores shared with other work, twice at 57d4786 and once at 08ab344. There an honest server got 0.22 to 0.25 of a core. On 24 free cores, at bb851d8, it passed with a slowest round of 2.1 s;
an honest server then used 0.42, and each of the two flooders 7. So want of CPU is the likely cause. That does not show that a flood is harmless to a server that is short of it.

### Two wrong guesses

- I took 23 s into a period for peak ingest, as the run at full size had. The times of the receipts showed that uploads come from 3 to 18 s. I played the cut again at 12 s, with another outcome, and moved *squeeze*'s pause from 18 s to 10.5 s after its first run.
- I guessed that the new wait before repair had left the four clients out. The old code did worse.

### The small workloads, and the soak

At edd6748 `run.sh` passed all 19 workloads and the black box, five at a time on 28 cores, at loads of 35 to 143. Nearest to its limit was *cabal*, at 2.2 of 8 s. The black box owed 614 posts, through 50 crashes of clients,
36 stops and 14 freezes. `go test ./...` passed too.

**The soak failed, by both checkers.** 38 rounds between 11 and 74 aborted as `too_few`, the first before any fault; none did after that. I had given it four cores, where its earlier pass had eight, and had started two runs of 10,000 clients
on the other cores at the same moment. Its swarm's timers ran over a second late, and up to 4.9 s, only until round 90. So I suspect the machine, but I did not find what held the swarm up, and four cores may simply be too few.
To see whether the new code was to blame, I played the first 40 periods four more times on those cores, twice with 2dcd052 and twice with edd6748. Nobody missed a round in any. That is no pass of the soak, which I did not repeat.

Servers 5 to 7 ran throughout. From the second tenth of the run to the last, each tenth's median was 84 to 88 MB of memory and 302 to 326 open files. Their folders grew from 8 MB in the third tenth to 12 MB in the last, about 12 KB a round.

**Not done:** anything at full size or on separate machines; a crowd spread over 200 swarms; and, at edd6748, *squeeze*, *power* and the cut at peak ingest.

## A fifth time, with thin uplinks

Another tester who had written none of the code checked 4ef7de3, in which entries skip forwards that a peer has announced, and clients ask again sooner near the deadline. The commands are those above.
Every run had cores of its own, though they shared the machine's memory and disk. That *backwash* would be played three times was settled beforehand.

| run | cores | verdict | submissions that missed their round | slowest | the last time |
| --- | --- | --- | --- | --- | --- |
| *backwash*, all at 740 | 14 | passed, passed, passed | 0, 0, 0 | 2.7, 3.0, 3.1 s | failed; 2 |
| *backwash*, three at 520 | 14 | **failed** | 359 | 4.1 s | failed; 7,705; 26.7 s |
| *undertow*, new | 10 | **failed** | 8 | 2.1 s | |
| *wide*, three at 480 | 10 | passed | 12 | 3.9 s | passed; 135 |
| *power* | 10 | passed | 0 | 1.9 s | passed; 0 |
| *blackout*, two cuts | 10 | passed | 2,503 | 26.9 s, across the cut | passed; 37 |
| *soak* | 8 | passed | 90 | 0.7 s | failed, on 4 cores |

`run.sh` passed all 19 workloads and the black box, five at a time on 28 cores. The black box owed 623 posts, through 51 crashes of clients, 33 stops and 15 freezes. `go test ./...` passed, with its temporary folders in memory.

**A censor can cost a client on a thin uplink its round. This is not mended.** No workload had put censors and slow clients together at 30 s. In [*undertow*](../drill/workloads/outside/undertow.json) 1,488 of 3,000 clients
upload at 512 kbit/s, which takes 4.4 s, and all that missed a round were among them. With two censors, 4 and 3 missed the two rounds. That is what arithmetic predicts: three such uploads do not fit in the 12 s after the latest moment.
With one censor, one client missed the round in which an honest server was killed 10.5 s before the deadline; nobody missed the round with an earlier kill, or the one with none. I did not trace these clients.
The fault is not new: played once more side by side, 071a2c1 had 9 misses and 678b0a7 had 10.

    ./lanternwall drill outside/workloads/undertow.json --out /tmp/undertow

**Three passes of *backwash* are not much margin.** The old code left out only 2, and in the hard round the slowest receipt still took 20 to 21 s.

***blackout* left out far more than last time,** and about as many as at bb851d8. It had 10 cores, against 14 and 12 then. One run cannot tell whether that or the code is the cause.

**In the soak,** servers 5 to 7 had a median of 81 to 86 MB and 299 to 314 open files in every tenth of the run, and their folders ended at 12 MB. In *wide* a swarm's timers once ran 8 s late.

### Tests that were changed to bear a stalling machine

Several fault tests had been made to bear a stalling machine. I read each change, and broke the code in ten ways. The rig's patience was cut to a minute for this.

| change | what I broke | as strict? |
| --- | --- | --- |
| 3885554, ede8215: senders see a run's last round | the new rule of `check.py`; its test fails | yes, together. Both checkers fail a post that comes out after the last round |
| 7bbd265, 28b973e: the server's rig | no answer of *stalled*; a round taken early; no receipt after *admitted*; no wait for a silent log; no skipping of forwards. Each fails its test | yes, but for the next row |
| 7bbd265: `TestForwardsWaitForASilentLog` | forwards are dropped, not held, while the log is silent | **no.** It fails on a calm machine, but **passes if the process is stopped once for 1.5 s**, since it then uploads afresh. The old test fails with the same stop |
| 20fdace: packets' sizes | a real post gets longer packets; it fails | yes for sizes. A post that only sometimes caused a new connection would now be tried again |
| 4ef7de3: calls between peers | no new call after a restart; no renewal of connections. Both fail | yes, except for a call that fails only after 3 s, and then works |
| 087e67e: fewer tests at once under the race detector | read only | yes: none is left out |

d414e83 makes the test of a silent log start afresh after a stall. Someone else checked that: the dropped forwards now fail it with the stop too.

9d08eba had also made `TestTwoDawdlingCensorsCostNoRound` harder, with a third server that takes 2.5 s, and ede8215 took that back along with the code.
So the test is as it was at edd6748. The harder form fails at 4ef7de3, as [the 1.7 s](full-links.md#what-lost) says that it must.

**Not done:** anything at full size or on separate machines; *squeeze*; the cut of all seven at peak ingest.

## A sixth time, with factored tables

A tester who had written none of the code checked factored tables, the lean download, the abort for stalled rounds, changes of operator, moves, withheld posts and expiry.
[The list](../docs/promises.md) has the last runs. This is how they came about.

### A stricter rule

`nobody_shut_out` used to count the crowd only if nobody dropped out, stopped or was slow. That left out nearly every workload. Now it judges every published round, also beyond the budget.
It takes from the drill's report how many clients were made to drop out, and demands all the others. Clients that stop and start are bounded by chance, so there it can miss a few.
Given old records, it failed the run of [the later cut-off](uploading.md#a-later-cut-off-and-smaller-holdings), in which two rounds lacked 10 clients.

Seven workloads are new: *gauntlet* and *pincer* at full size; *brownout*, *swell* and *handover* at 30 s with thousands of clients; and *unveiling* and *hearsay*.
The drill cannot move a server, withhold a post or expire a member. [`upkeep.py`](../drill/blackbox/upkeep.py) does those with the real commands.

### Three faults, and short periods

**A restart at a change of operator counted as a fault for two rounds.** In *handover* one server was down for 15 s as an era ended. The new era waited 5 s for its sealing key, and then began without it.
Fifteen seconds after it was back, another server was paused. That made a censor the fifth, and a round came out without 29 of 3,000 clients. An era now waits a period.
The same workload has passed since. A server that is away for longer still misses those two rounds, and the operators' guide now says so.

**A server whose `data/rounds` was deleted on a full disk did not recover.** It went on saying "make room", and refused uploads. An append made its folder only the first time.
With two other servers down, that stopped the bulletin. It now makes the folder every time.

**Seven moves in a row stranded a reader.** `read --follow` looked for moved servers when one failed, and then not for ten minutes. But a server fails before it says where it has gone.
Two of *upkeep*'s seven readers therefore stopped when the seventh server moved. Each server's failure now causes a search.

**Short periods leave clients out.** At 4 s, *cabal*'s two liars kept 41 clients out of 25 rounds with factored tables, and 4 with whole ones. I set the rule's allowance of a quarter, for periods under 30 s,
before seeing that. It is the drill's own figure. *undertow* fails with whole tables, as it did before. Neither is mended.

### Tests that were changed for factored tables

| change | as strict as before? |
| --- | --- |
| 2bd0545 excuses a thin round when a liar is needed for the quorum | **No.** The reason is sound, but it also excused a liar beside two faults that never overlapped. Now three must be faulty at one moment |
| e1e6dd8 counts one post for each attacker when it excuses an overfull round | Stricter. `check.py` counted an attacker's every try, and now does the same |
| `frame` forges all but a signature | Stricter: the old forgeries are still sent. With the check of the signature taken out, the drill reports an honest client convicted |
| The simulation runs the real rounds | Yes. I found no old check missing, and all 13 planted faults were caught. A plain `go test` plays 16 schedules where it played 40; CI still plays 10,000 |
| Its planted fault `stall` | The same fault as before. But it removes both conditions for vouching at once. With only the one about late terms removed, 200 schedules and the round's tests all passed. That one now has a test |
| 94222a4 moves the rounds' folder aside in the test of a failing disk | **No. It hid the bug above.** With the deletion put back the test failed for factored tables. Both forms are now tested |
| 94222a4 splits `TestPrivacy` by kind of table | Yes. Every old scene is still played. With a check opened too early, the factored one fails |
| d65ef0d and 35d8e5a move and replace the client's tests | **Not quite.** Three tests of retries had moved from whole tables to factored ones, and most tests of failover ran with whole tables only. Those three now run with both, as do all but three tests of failover |
| 06dc892 makes a dropout send one short message of packets | Yes. The same clients drop after as many packets. The server now meets a short list, where it met a closed connection |
| The drill's checker excuses opening rounds | Yes, since it demands exactly two for each change of operator. `check.py` also demands that they are next to each other |
| The drill records browsers | Weaker than for other clients: a page is not told who saved its post, so the rules about receipts do not see it. Its posts must still come out exactly once |
| The fault `upgrade`; `replace.txtar` joins once and does not retry | Both only add demands |
| 7bc66fe books more cores for each drill in `.ci/run` | The same 31 drills, with the same limits. But CI no longer shows what happens when clients and servers starve each other, and that was a real collapse |

The last five rows are from reading the changes, without breaking anything.

Two of the three tests of failover that run only with whole tables are about large uploads. The third is `TestADeclineNearTheDeadlineCostsNoRound`, and **it fails if given factored tables.** Two liars swallow a late client's uploads, so its third offer
comes 2 s before the deadline. If the honest servers then say *stalled* for a second, there is no time to ask again. This is not mended. With factored tables a server says that only when it really is stalled.

I changed one fault test myself. `TestAClientThatDoesNotReadIsSentLittle` failed about one time in four, because its simulated network decided whether a server was dead as a dial began,
at the very instant at which the test killed it. It now decides when the call arrives. The limits are the same, and it passed 72 times of 72.

### Two more, from a hostile reading

[The reading of the newest code](testing.md#the-newest-code) checked two other changed tests.

- `blackbox.py` now posts with the guards off. **It is as strict as it was.** Its 16 clients could never meet the default crowd of 100, and its seed, timing and checks are the same. So it does not try the guards under faults.
- `replace.txtar` posts with the guards off, for the same reason. It had also begun to retry its first `join` for three minutes, because that raced the servers' start. **That was weaker:**
  it would have hidden a join that failed among working servers. It now waits until a server is serving, and joins once.

### Workloads that missed their aim

- *swell* first had 3,000 clients, and overfilled nothing: the narrowest factored table carried all 3,060 posts. It now has 7,500.
- *gauntlet*'s burst of 9,000 was meant to overfill a round. It spreads over two, and the larger carried 5,730.
- I expected *brownout* to get a thinned round published, by an outage just after the servers have vouched. It did not.
- Four of the six complaints of *upkeep*'s first run were its own. It looked for expiry in a log that does not mention it, posted before a client had started, and let its sleepers be crashed.
