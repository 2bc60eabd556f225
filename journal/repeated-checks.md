# The check of promises, repeated while the bugs were mended

**No run lost, doubled or forged a post, and none forked or crashed.** Answers from a server that had not caught up no longer occur.
[The page of promises](../docs/promises.md#the-independent-check) lists those that still break.

The check was written for the review of commit b1f8cdc, and is not in this repository. It runs seven server processes behind proxies, with real clients and readers.
It kills, pauses, cuts off, wipes and rolls back servers, and judges the record against a list of 70 promises. It shares no code with the drill's checker.
Its author wrote none of the fixes. Nor did those who ran it, up to 8be2210. The tester of 9aeaacd also wrote the fixes of bugs 185 and 186. The machine had other work, with a load of up to 275 on 32 cores.

| commit | runs | what broke |
| --- | --- | --- |
| b1f8cdc, with new seeds | 9 | stale answers (bug 5), a lost vote (4), thin rounds (27, 28), clients kept out (30), a false "stalled" (41), and `serving` after a partition (49) |
| 844c3e8, with the first fixes | 12 | a lost vote that was needed (4), the late start (2), 27, 28, 30, 35 and 41 |
| d78fcd0, with most of the reviews' fixes, and new seeds | 9 | a lost vote that was needed (4), the late start (2), 27, 28 and 41. The runs that show 30 and 35 were not played |
| 88cf2c3, with a new seed | 12, and 12 with new kinds of fault | 4, 27, 28, 30, 35, 41, the late start (55), and receipts from a failing disk (58). One long stall was probably the check's own doing: the machine had no free port |
| 39fd6f0, with the fixes of thin rounds, and the same seed | 12, and 5 with new kinds of fault | 4, 30, 35, 55, part of 58, aborts at a period of 5 s (106), and what is left of thin rounds (129). Bug 41 and the aborts with no client (28) were gone |
| 8be2210, with a new seed | 16 | 4, 30, 34, 35, 55, 106 and 129 |
| fc2206b and 9aeaacd, with the fixes of overload and of censors, and the same seed | 7 | the late start (55). Bugs 30, 106 and 129 did not show. The runs that show 4, 34 and 35 were not played |
| 1f161f6, with the same seed, 1300 | 4: *within10*, *overdraft*, *sprint* and *changeover* | only P28, the late start (55). The runs that show 4, 34 and 35 were not played |
| 1f161f6, with a new seed, 1500 | 14 | P28 (55), P35 (4) and P53 (35). Two more runs were stopped unjudged: *away*, and a first *horde*, whose clients were short of CPU and had thin rounds |
| da0a308, with the first seed, 100 | all 16 | P28 (55) and P53 (35). P23 in *sprint*: one round took 10.7 s of the 10 allowed (106). P44 in *starved*: see below |
| 98ad539, with the last two fixes, and the seed 1300 | 2: *changeover* and *stale* | nothing. These were started by someone who had written fixes |

At da0a308 one client's folder again had `outbox.new`. The check lists live folders twice, 1 ms apart, and a write can outlast that. The folder was not kept, so this is not proved.
At 39fd6f0 the check also saw an extra file in one client's folder, which by reading was a write in progress. One more run was cut off before it had collected its results.

## What was changed in the check

Three runs first failed to start, because the check speaks to the client port itself. Two lines had to change. It now offers the present protocol's name, and reads a Status of 35 bytes, where it read 23.
From 39fd6f0 on, each run has a network namespace of its own.
This is the whole difference, for the protocol `lanternwall/4`. The list of promises, the judge `check.py`, the workloads and their seeds are as they were.

```diff
--- a/harness/office.go
+++ b/harness/office.go
@@ -49 +49 @@
-		var b [23]byte
+		var b [35]byte
@@ -66 +66 @@
-		MinVersion: tls.VersionTLS13, NextProtos: []string{"lanternwall/1"}, InsecureSkipVerify: true,
+		MinVersion: tls.VersionTLS13, NextProtos: []string{"lanternwall/4"}, InsecureSkipVerify: true,
--- a/run
+++ b/run
@@ -37,2 +37,2 @@
-own_disks=() tmpfs=()
-unshare -Urm true 2>/dev/null && own_disks=(unshare -Urm) tmpfs=(-tmpfs)
+# In a network namespace of its own, each run has all the ports.
+own_disks=(unshare -Urmn bash -c 'ip link set lo up && exec "$@"' -) tmpfs=(-tmpfs)
@@ -41 +41 @@
-	local name=$1 workload=()
+	local name=$1 workload=() began=$SECONDS
@@ -47 +47 @@
-		timeout 30m "$out/bin/lanternwall-drill" "${workload[@]}" --out "$out/$name" # its own verdict is ignored
+		timeout 30m "${own_disks[@]}" "$out/bin/lanternwall-drill" "${workload[@]}" --out "$out/$name" # its own verdict is ignored
@@ -54 +54 @@
-		echo "  load at the end: $(cut -d' ' -f1-3 /proc/loadavg), with $(nproc) cores for this run"
+		echo "  load at the end: $(cut -d' ' -f1-3 /proc/loadavg), with $(nproc) cores for this run; it took $((SECONDS - began)) s"
```

Five rules were added or tightened, and none was loosened:

- Every retry must wait for the round after next.
- An answer that goes back in time counts, even if `latest` is refused.
- A reader of all seven may get no error while at most two servers are faulty.
- No post may be kept for its owner without a void or a restored folder.
- A server that says `serving` must name the newest round.

The last rule failed. A server that had just been cut off said `serving` for up to 5 s while it answered 503. That was mended with [bug 28](bugs/bug-28-keyless-serving.md), and has a test.
The later checks had only the first four of these rules, and applied them to some runs only. They are in a second judge, beside the first:

```diff
--- a/check.py
+++ b/check_strict.py
@@ -169 +169 @@
-                if r and later and (r["outcome"] != "published" or r["unrecovered"]):
+                if r and later:
@@ -175,0 +176 @@
+            self.check("P14", not p.of("kept"), f"{name} was kept")
@@ -486 +487 @@
-                if e["latest"] is not None:
+                if True:
@@ -512,0 +514 @@
+            if calm and e["began"] > self.start: self.check("P55", e["latest"] is not None and e["got"] is not None, f"error at {self.at(e['began'])}: {self.faulty_at(e['began'], e['t'])}")
```

## Tests that were changed from 8be2210 to 1f161f6

A reader who wrote none of these changes judged them.

| change | as strict as before? |
| --- | --- |
| The test cluster hides `Absent` | Each test demands what it did. `TestOldDisksDoNotBeginASecondBulletin` had failed because the cluster itself holds a round up, and three servers were then rightly named. But no test of real servers required an admission beside an absent one. `TestRealServersAdmitAClientBesideAnAbsentServer` now does, and fails without that rule |
| A script replaces the simulation's goal "too few contributions" | Yes, for the rule. The script fails if the check is removed, or if two contributions suffice. The schedules still apply the invariant, but no longer reach that case among random faults |
| Four scripts are skipped with `-short` | Yes. Three had been skipped with it as known bugs, and the fourth was new. They run with the slow tests, but not under the race detector |
| `TestASnapshotsUpgradeNamesARound` | Stricter. It now fails without its check |
| [Bug 186](bugs/bug-186-opener-chose-short-period.md): the stranger has a loopback address | Yes. The same commands must give the same answers |
| [Bug 205](bugs/bug-205-index-and-round.md): the test fetches the rounds that it wants | **No.** It fetched them with all their texts, which no peer has. So it passed when the later round was erased and wanted. It now gets only the damaged round, and fails then |
| `starve`, `starve-restart` and `starve-usual` have their limits in `cpu` | The load is the same, but for `starve-usual`'s limit, which begins 1.5 s later. The verdict is weaker, because `cpu` turns on the excuses of the next row |
| The checker excuses a squeeze, and a change of keys under a limit | **No.** Both count as an outage of all seven servers, and so does a squeeze of the clients. A change of keys excuses three or four rounds in every ten, however high the limit. No promise has that exception |
| The marks `slow-recovery`, with `comesBack` | Stricter than the one mark on the whole drill at 8be2210. **But the bound is loose.** It is seven periods, where the known issue says five. In `starved`, two of the three calm spans after a squeeze have six periods, so nothing bounds those recoveries |

The last three rows are from reading, and describe 1f161f6.

## Tests that were changed after 1f161f6

Each was judged by a tester who had not written it.

| change | as strict as before? |
| --- | --- |
| [Bug 200](bugs/bug-200-silence-after-outage.md): a client asks every server once in each round that it misses | Yes. It drops only the demand that was the bug. It fails if the client does not ask the rest, or asks one server twice. The old test allowed the latter |
| Bug 205: the archive's test gets only the damaged round | Stricter. It fails if the search stops at the damage |
| `TestRealServersAdmitAClientBesideAnAbsentServer` is new | It fails if no server can be named absent. It passed six times of six on full cores, and did not skip. It skips if its round stalls, so it would not show a bug that only stalls that round |
| `TestABrokenLink…` was `TestOneLostPush…` | Yes. Only its name, comment and mark differ |
| The reader's test of servers that move in turn takes an outage as a parameter | Yes, with no outage |
| [Bug 240](bugs/bug-240-damaged-index-entry.md): two tests' cases with an unreadable index demand the whole round at once | Yes, for the text. One case no longer checks the exact list of wanted rounds |
| [Bug 259](bugs/bug-259-restored-folder-test.md): a restored folder may recognise its post | It was slightly weaker. The tester made it fail on any second sending |
| [Bug 260](bugs/bug-260-false-fork-after-an-upgrade.md): the ledger's tests compare admissions | That had been dropped for ledgers without the upgrade. The tester put it back |

## After the change to dealings and batches

The tester wrote none of the product's code. The seed was 3100. The machine's load was 75 to 670, and the runs shared their cores. No run lost, doubled or forged a post, or forked.

| commit | run | posts, faults | what broke |
| --- | --- | --- | --- |
| b3e72ea7 | *inturn*: all seven are wiped in turn, rolled back in turn, and lose `data/roots` in turn. Pairs have that folder damaged | 2,093, 27 | nothing |
| b3e72ea7 | *rootless*: five or seven lose `data/roots`, or part of it, at once | 1,324, 19 | see below |
| 4ca90341 | *five*: five are wiped at once, and five rolled back | 481, 10 | nothing |
| 4ca90341 | *within10* | 6,011, 20 | nothing |
| 4ca90341 | *whole10* | 1,189, 14 | nothing |
| c91716c5 | *changeover* | 1,200, 8 | nothing |
| 08184565 | *stale* | 150, 4 | nothing |

Two runs at 990ec066 were stopped unjudged, to free the machine. One of *stale* at 08184565 failed because the tester started it twice in one folder.
The runs with pairs of liars or with attacking members were not played, nor were *beyond10*, *within30* and *abyss*.
The judge is unchanged. The first three runs are new, and dropping lines now break after fewer bytes, since uploads are shorter.

*Rootless* is beyond the budget:

- Five servers without roots vouched while they turned clients away. Two rounds aborted as too few (P24, P28, P70), and the next was published without at least five steady clients (P26).
  A client deals again only once three servers have refused it in one round. This is not mended, has no test, and is among the README's limits.
- Seven lost their roots after an audit. The round was stuck, and `status` said so. The tester voided it, as the guide says. The judge knows no voids, so it reported P13, P42 and P74 for the kept posts, and P28.
- Four rounds were late before any fault, and clients said "stalled" (P23, P30). The machine's disk was saturated.

Two trials used the demo. In one, 40 real clients were stopped or had their folders copied around a post's receipts. 36 posts came out once, two were kept for their owners, and two were lost to a kill before they were called queued.
In the other, 25 clients renewed their dealings while four servers were wiped in turn. All 129 rounds had all 25.

| replaced test | as strict as before? |
| --- | --- |
| `TestAPausedServerNeverDeniesAPublishedRound` stops its server later | **No.** It passes with the call of `Confirm` removed from `stateChecker.confirm`. The old test failed then. [It has been replaced](batches-tests.md#checked-by-a-tester), as have the next two that say no |
| `TestTwoLiarsGetNoHeadersOfTwoCopiesAdmitted` | It made the liars' products true even with all seven up. The tester undid that |
| `TestTheCloseWaitsForABacklog` | Its cases with late members had no successor. `TestMembersWhoKeepSendingCannotPutOffTheVote` is one |
| `TestEntryTakesNothingFromMisbehavingClients` | No, for factored tables. Its fourth upload is now an offer, which those always refuse |
| `TestSlowPeerLosesNothingOfAFullRound` | No. The scenario of a burst has 80 clients |
| `TestARoundMayTakeAnyTimeToArrive` | No. It has one small round, where there were several of the largest |
| Roots stay ten rounds on disk; a false receipt names nobody; a claim may go to seven servers; naming a failed peer may take 23 s, not 18 | Looser, by design |
| The siege that lasts past the close, and the scripts of copies and censors | Yes |

All but the first three rows are from reading.

## After fronts, and the work on overload

The tester wrote none of the product's code. Two runs mostly shared four cores, and the machine's load was 50 to 1,000. No run doubled or forged a post, or forked. None lost a post, but for the stuck round below.

| commit, seed | run | posts, faults | what broke |
| --- | --- | --- | --- |
| ea625f7f, 4700 | *vigil*: pairs of liars, and every attack | 7,300, 24 | nothing |
| ea625f7f, 4700 | *vigil-whole* | 1,600, 15 | nothing |
| ea625f7f, 4700 | *overdraft* | 3,480, 28 | nothing |
| ea625f7f, 4700 | *flooders* | 32, 0 | P53, as before: well-formed spam in whole tables is never blamed |
| ea625f7f, 4700 | *sprint*, while a drill of 50,000 took every core | 1,700, 14 | P23, P24, P70, and P26 in nine rounds |
| 425760ed, 4700 | *sprint*, again | 1,700, 14 | P23 by 0.9 s, and P26: one round lacked 28 of 305. That is `short-period` |
| 20ac4b47, 4700 | *sprint20*: the worst part of that, at a period of 20 s | 1,200, 8 | nothing |
| f9b886f5, 4700 | *rootless* | 520, 19 | nothing. Four rounds ended as `roots_lost`, and none was thin |
| be14077d, 5500 | *rootless* | 1,081, 7 | P14, P17, P20, P28. All seven lost their roots after an audit. The round was stuck, `status` said so, and nobody voided it |
| 9e5d0a84, 4700 | *fronts*: two for each server are killed, paused, drained, cut off or removed, among faults of servers | 1,940, 16 | nothing |
| 9e5d0a84, 4700 | *fronts-calm*: at all seven at once, one front of four drains, dies or hangs, or a thief runs its file | 1,964, 0 | nothing |
| 9e5d0a84, 4700 | *fronts-beyond*: all fronts fail, at four to seven servers | 1,508, 29 | P30: clients said 13 times, for a moment, that no server could be reached |
| f6bce4fb, 5100 | *fronts-beyond* | 1,129, 27 | nothing |
| f6bce4fb, 5100 | *fronts* | 2,030, 20 | nothing |
| efca3672, 5100 | *within10* | 6,560, 24 | nothing |
| efca3672, 5100 | *starved* | 1,016, 10 | nothing |
| efca3672, 5100 | *changeover* | 1,200, 8 | nothing |
| ce84b3a9, 5900 | *vigil* | 7,300, 24 | nothing |
| ce84b3a9, 5900 | *inturn* | 2,340, 27 | nothing |
| 7b05fad5, 5900 | *sprint20* | 1,200, 8 | nothing |
| eae02796, 6300 | *sprint20* | 1,200, 8 | nothing |

At 9e5d0a84 every front's link broke every 30 s. That explains the P30, and 61ab0950 mended it. Two runs passed in spite of it, so the judge now counts a link that breaks with no fault.
The runs with fronts have 300 clients, and so fill no front. One start of *vigil* was stopped before it played, because the seed did not yet reach the drill's workloads.

By reading, these changed tests are as strict as before: those that moved from the client port to the front, those of lost roots, of snapshots in chunks and of repair without stored ends, and the browser's first wait for its folder.
`publishesWhenSqueezed` for a while asked nothing of a squeeze under five periods. It now asks at least as much as before.
One change is slightly looser, and followed a failed run: the drill now also excuses a starved client whose upload left after the deadline. No server must admit that upload.
Reading also found [bug 680](bugs/bug-680-held-by-censors.md), and that 16,384 members could keep all others from dealing, which 425760ed mended.

## After long rounds

At 8cb11320, with seed 7100. Five runs shared seven cores, and the machine's load was 70 to 190.

| run | posts, faults | what broke |
| --- | --- | --- |
| *within30* | 8,663, 10 | nothing |
| *beyond30* | 2,690, 13 | nothing |
| *abyss* | 1,117, 21 | nothing |
| *word* | 2,182, 25 | P23: six servers were first seen with round 3 just over 12 s after its deadline |
| *beyond10* | | stopped at round 66, and not judged |

The P23 is the check's own fault. Its probes began 11.2 s after that deadline, and each server's own reader had the round by 6.5 s. The record was not judged again.
In *word* the self-test also missed one of its 37 corruptions, an old post that goes unasked. So that run is no evidence for that half of P74.

By reading, these changes leave the tests weaker:

- Five conditions of admission, in `isPending` and `isOwed`, are no longer removed in turn. Their tests remain.
- A removal now counts as caught if its test fails in one of five runs.
- Under the race detector, the test of junk uploads is skipped if the junk is read slowly.
- The second visits in `TestALongRoundOutlastsItsServers` moved to second 21 after a failed run. The rules support that, but the test no longer bounds an early visit.
- Two tests of browsers with a period of an hour now have whole tables.

## After full fronts, rushes and visitors

The tester wrote none of the product. The adapted check had been lost, so it was adapted again from that of cd2b45a. It has the four stricter rules above, and 73 promises.
P71 to P73 are now: a removed front is cut off, a server says truly which fronts are well, and a visitor has its receipts within 30 s. *Rootless* and *five* were not written again.
The self-test caught every corruption: 31 in *within10*, 20 in *vigil*, 33 in *visitors* and 34 in *fronts*.

Three to seven runs shared nine cores, where the check asks for three cores each. The machine's load peaked at 170 to 670. CI's tests ran beside the runs at aaedf3be, and for most of the time beside those at 6f0d217f.
The seed was 8100, and 8200 at 6f0d217f.

| commit | run | clients, period | posts, faults | what broke |
| --- | --- | --- | --- | --- |
| aaedf3be | *vigil* | 1,500, 30 s | 7,300, 24 | nothing. The slowest round took 26.7 s |
| aaedf3be | *vigil-whole* | 400, 30 s | 1,600, 15 | nothing |
| aaedf3be | *overdraft* | 600, 10 s | 3,480, 28 | P27: a round lacked 1 of 542 |
| aaedf3be | *sprint* | 300, 5 s | 1,700, 14 | P26: a round lacked 1 of 306 |
| aaedf3be | *flooders* | 140, 6 s | 32, 0 | P53, as before. P23: a round took 19.3 s with no fault, at a load of up to 393 |
| aaedf3be | *changeover* | 400, 8 s | 1,200, 8 | nothing |
| aaedf3be | *within10* | 600, 10 s | 4,963, 20 | P44: one live folder of 480 had `outbox.new` |
| aaedf3be | *stale* | 80, 5 s | 159, 4 | nothing |
| aaedf3be | *starved* | 300, 8 s | 1,090, 10 | nothing |
| aaedf3be | *whole10* | 200, 10 s | 1,045, 14 | nothing |
| aaedf3be | *abyss* | 200, 8 s | 1,360, 17 | nothing |
| aaedf3be | a trial of the code for fronts | 200, 10 s | 1,190, 2 | P29, wrongly: a removed front ends by itself, and says why |
| aaedf3be | a trial of the code for visitors | 100, 3 min | | stopped to free the machine, and not judged |
| 35db6f1e | *within30* | 2,000, 30 s | 10,110, 10 | nothing |
| 35db6f1e | *beyond10* | 600, 10 s | 9,851, 79 | P27: with every connection dead, a round lacked at least 4 of 480 |
| 35db6f1e | *fronts*: faults of fronts and servers, at two servers at a time | 2,000, 20 s | 10,849, 20 | nothing. One round stalled in the warm-up, while the whole crowd enrolled |
| 35db6f1e | *fronts-calm*: one front of four fails at all seven at once, in seven ways | 2,000, 20 s | 10,101, 49 of fronts | P30: as seven paused fronts woke, one client said for 0.13 s that no server could be reached |
| 35db6f1e | *fronts-beyond* | 1,000, 20 s | 3,724, 24 | nothing |
| 35db6f1e | *fronts-full*: the fronts of two, six and seven servers have 50 seats each | 900, 20 s | 3,995, 15 | P70: a round of 613 was aborted as too few |
| 35db6f1e | *visitors*: 700 of the clients come for one visit a round, and some break it off | 1,000, 90 s | 1,717, 14 | nothing, in 8,689 visits |
| 35db6f1e | *visitors-beyond*: the same, with six outages | 600, 90 s | 1,179, 23 | nothing, in 4,889 visits outside the outages |
| 35db6f1e | *marathon*: rounds long enough for a lag of 1 | 600, 30.5 min | | P73: 54 of 480 first visits got no receipts, and the round had 593 clients. Stopped in its second round to free the machine, so its waiting posts and its archives could not be judged |
| 35db6f1e | *rush* | 1,000, 20 s | 1,754, 2 | the check ran out of its 20,000 files and crashed. Its broken record fails 13 rules |
| 19681dc1 | *rush*, with the newcomers in a process of their own: three times 1,500 join in 10 s | 1,000, 20 s | 4,202, 4 | nothing. Joining took 11.3 s at the median, and 22.5 s at most |
| 19681dc1 | *deadlinks*: the fault that broke *beyond10*, three times | 600, 20 s | 1,798, 21 | nothing |
| 19681dc1 | *overdraft20*: the outages of *overdraft* | 2,000, 20 s | 3,800, 20 | P26: a round lacked 2 of 1,815 |
| 19681dc1 | *word* | 200, 10 s | 1,412, 21 | nothing |
| 65449195 | *away* | 120, 5 s | 2,000, 5 | nothing |
| 65449195 | *horde* | 6,500, 30 s | 60, 0 | nothing by the judge, but it is weak evidence. The clients' process ran up to 17 s late. Two rounds lacked over 1,000 members, and two honest uploads missed their round |
| 65449195 | *inturn*: all seven are wiped in turn, and rolled back in turn | 200, 10 s | 1,006, 14 | nothing |
| 65449195 | *old-key*: a server is wiped and then rolled back, and two others are killed | 200, 5 min | 200, 4 | P73: 17 visitors got no receipts in 40 s |
| 65449195 | *new-key*: the same, without the rollback | 200, 5 min | 200, 3 | nothing |
| 6f0d217f | *within30* | 2,000, 30 s | 9,370, 10 | nothing |
| 6f0d217f | *beyond30* | 1,000, 30 s | 2,696, 11 | nothing |
| 6f0d217f | *liars*: the tricks of *sprint* | 1,000, 20 s | 2,700, 14 | nothing |
| 6f0d217f | *fronts* | 2,000, 20 s | 13,179, 20 | nothing |

**The long rounds** found [bug 800](bugs/bug-800-restored-key.md). It takes two faults of one server in one round, and the rounds of 90 s did not show it. The tester's proposed fix was wrong: it failed after one more restart.

**Overdraft** left clients out at both periods, in the same place: the first full round after all seven were killed, beside a server that lied and withheld.
The drill had cut the lines of all three clients until the deadline before, which it does to a tenth. Two of them sent no upload at all.
Our guess is that they were still backing off from the honest servers. That is not proved, and there is no test.

**With full fronts,** the other rounds rightly stalled. But for 25 s after the fronts came back with few seats, their servers called them `ok`, so members cannot yet have held the seats.
Handshakes may have held them, on cores that were nearly full. The fronts may also have run out of files, since the check takes seats away by allowing only 100.

The check was changed after three of these failures. Nobody else has read the changes yet:

- It looks again, for up to 2 s, at a folder that has a `.new` file. No such file has lasted that long.
- A removed front may end by itself. This is looser than it should be, since a crash of that front would pass too.
- The newcomers of a rush run in a process of their own. The seed, the numbers and the faults are the same.

## Explained later

- With two servers killed beside a liar, one round lacked 89 of 600 clients. Later runs lacked 78 and 139. That is what is left of thin rounds: under a quarter is missing, so the round is opened.
- In a run with spam, a client reported a post as published in a round that no reader saw. It happened again, and a server's log had the round. The readers had stopped.

## Leads

- Feeds between servers relied on TCP to notice a dead connection. That is now [bug 151](bugs/bug-151-dead-feed.md).
- A retried write of a client's losing header could land after that of the admitted one. That was [bug 141](bugs/bug-141-two-headers.md).
- Over 8,192 hostile members at one entry can overflow its queue to an honest peer. That is [bug 143](bugs/bug-143-entry-burst.md), which is open.
- A fallen crowd halved a factored table, so an overfull round could follow. That was mended with [bug 34](bugs/bug-34-overfill.md).
- A post's ID has 64 bits. Someone with a seized key, who has seen one text in a voided round and again in the bulletin, could prove authorship in about 2⁶⁴ hashes. That is [bug 226](bugs/bug-226-seized-key.md), which is open.
- Excluded members could get honest readers disconnected. That was [bug 142](bugs/bug-142-lapsed-budget.md).

These came from reading the later fixes:

- An upgrade between a thin round's Audited and its verdict could split the votes. That was [bug 223](bugs/bug-223-split-votes-at-an-upgrade.md).
- A pause of the log of 4 s and a clock that is 1 s slow could get an honest server named absent. That was [bug 224](bugs/bug-224-slow-clock-named-absent.md).
- The wait of [bug 135](bugs/bug-135-early-close.md) counts only Holdings that were sent before the deadline. True by reading, and no bug: Holdings go out every 100 ms, after one write.
  Only an upload from that last moment is missed, as if it had come late. A server whose disk takes seconds for the write is a third faulty one. No test was written.
- A lost index and a `federation.toml` from an earlier era cost the archive's later rounds. That was [bug 220](bugs/bug-220-archive-of-a-later-era.md).
- At a change of era, `join` and `newsroom cancel` could fail. That was [bug 222](bugs/bug-222-requests-at-a-change-of-era.md).
- A restored folder said that a cancelled post will never be published. That was [bug 221](bugs/bug-221-cancel-in-a-restored-folder.md).

These came last, by reading. **None was tried, and none has a test:**

- A server takes [the file `before`](bugs/bug-210-forgotten-admissions.md) for absent if it cannot read it. That file also compares by a client's number, which can change.
- Votes other than those on a newsroom still trust one status to say that they are already cast. See [bug 293](bugs/bug-293-stale-vote-called-cast.md).
- A server whose machine has slept may give a stale answer, as [a mirror did](bugs/bug-267-mirror-after-sleep.md).
- A leftover segment of an earlier era may be served to a peer, which would then name an honest server as a liar.
- A page that is frozen while its ring of rounds wraps may show a hole without naming it. It did: see [bug 353](bugs/bug-353-frozen-page.md).
- With a lost index and several damaged rounds in a row, a post that imitates a round might [refuse a start](bugs/bug-220-archive-of-a-later-era.md).

One was seen in virtual time, and is not mended. If all seven servers hang up in the middle of each upload, a client makes 43 handshakes a round.

## A summary of the checks up to 650f651

**No run of it lost, doubled or forged a post, and none forked.** At b1f8cdc, 53 promises held, nine broke, and eight could not be judged from its records.
It was repeated as the bugs were mended. These promises broke in any of them:

| promise | what broke | since then |
| --- | --- | --- |
| P33, P34, P39 | A server answered before it had caught up | [Mended](bugs/bug-05-stale-answers.md). They have not broken from 844c3e8 on |
| P30 | A client said "stalled" when it was not | [Mended](bugs/bug-41-partial-round.md). It has not broken from 39fd6f0 on |
| P36 | A server with a failing disk signed receipts | [Mended](bugs/bug-58-receipt-unsaved.md) |
| P27, P70 | An outage thinned a round, or was blamed on the crowd | They last broke at 8be2210. [That case is mended](bugs/bug-129-censored-crowd.md). Other ways to thin a round are known issues |
| P24, P26 | Two faulty servers aborted rounds at a period of 5 s, or kept clients out | They last broke at 8be2210. What is left is `short-period` and `kept-out` |
| P23 | Beside two liars, a round was late at a period of 5 s | It broke at da0a308, and is `short-period` |
| P44 | A client's folder had an extra, temporary file | It broke at da0a308, probably by a race in the check |
| P53 | Members disrupted rounds with well-formed posts, and were not excluded | It still breaks. [Mended for factored tables](bugs/bug-34-overfill.md). With whole ones it is `whole-jam` |
| P35 | With three disks wiped, a server contradicted a lost vote | [Mended](bugs/bug-310-needed-lost-vote.md) |
| P28 | After all seven restarted beside a silent one, the next round was late | That is [the wait at a start](../docs/operators/recovery.md#a-server-waits), which comes before the promise |

Eight promises are beyond that check. At 1f161f6, two testers judged six of them from their own records of real programs, with small crowds:

| promise | verdict |
| --- | --- |
| P48: a client's traffic is the same with a post | Held, over 1,026 rounds of clients |
| P64: voiding | Held. Two rounds were voided, and 18 kept posts each came out once |
| P65: moving | Held for servers and clients. It broke for readers after an outage, [which is mended](bugs/bug-278-moves-during-outage.md) |
| P66: expiry | Held, with 32 numbers used again |
| P67: wrong clocks, and proxies | Nothing went round a proxy. A wrong clock kept a client out over HTTPS, [which is mended](bugs/bug-254-clock-and-certificate.md) |
| P68: browsers | Held in Chromium for posts that were shown as waiting. It broke for one other sentence, [which is mended](bugs/bug-250-unsaved-looks-safe.md) |

No record can show P40, which is anonymity itself. P69 is the full size, on separate machines, and was not repeated.

## Older results

**None of these runs was repeated.** They are from before the review of b1f8cdc, and over 200 [bugs](bugs/README.md) have been found since.
The fixes changed the log, the close of a round, the client's timing and the width of a table.
The checker of that time also let a round lack a quarter of its clients, at periods under 30 s. The commit b1f8cdc has the longer version of this page.

Each of these had 50,000 clients, a machine for each server, and 150 ms or more between servers. Each was run once. [The earlier benchmarks](earlier-benchmarks.md) have the costs.

| workload | commit | result |
| --- | --- | --- |
| [*full*](../drill/workloads/standard/full.json): a burst, a liar and a dead server | 1ac3a7d | Passed. No round aborted, and the slowest took 4.1 s |
| [*gauntlet*](../drill/workloads/outside/gauntlet.json) and [*pincer*](../drill/workloads/outside/pincer.json): liars and censors, beside crashes and lost disks | d939f69 | Passed. No round aborted, and nobody was left out |
| [*power*](../drill/workloads/benchmarks/power.json): one server loses power, and then all seven | d27c30d | Passed. One round aborted, and every post came out once |
| [*wide*](../drill/workloads/outside/wide.json), [*ambush*](../drill/workloads/standard/ambush.json) and [*tide*](../drill/workloads/standard/tide.json): ten attacks; two liars for long; three times the usual posts | 7b9495b | Passed. No round aborted |
| No faults, at a period of 6 s | d00b6a3 | **Collapsed** |
| *full*, with whole tables | 793895f | Passed |
| *ambush*, with whole tables | 513cd75 | **Failed.** Two liars kept a third of the crowd or more out of rounds. The links carried about 3 Gbit/s |
| *tide*, with whole tables | d00b6a3, 513cd75 | **Failed** once, with aborted and thinned rounds. It passed once, with waits of ten minutes |

So do not count on whole tables for 50,000 clients under attack.

Over 50 smaller workloads are not in CI. [Their list](../drill/workloads/README.md) has the last result of each. With whole tables, two failed in their last run.
In *undertow* censors kept out clients on slow links, and only a smaller version was played after [that fix](bugs/bug-30-kept-out.md). *Backwash* had links thinner than the guide asks.
Two [scripts](../drill/blackbox) use only the commands in the guides. They passed at d939f69. A run of 500 rounds passed at d27c30d.

## At 53e2710c

A model that wrote none of the code judged 12 runs with new seeds, on seven crowded cores: 539 rounds, 52,136 posts and 411 faults. No saved post was lost or doubled, and no round forked.
P26, P28, P66 and P117 broke, by bugs 866 to 868 and 885. P30 broke by `era-gap`, and P104 by bug 893. P103's rule was wrong for long rounds, and a second reader accepted its replacement.

The testers of that commit, and of the fixes after it, left these leads. Unless it says so, each is from reading.

- Statuses to an expired member clear a round, but carry no new keys. See [bug 1222](bugs/bug-1222-false-first-number.md).
- Seen once each: five emptied disks stayed `repairing` through the next long round.
- Shown in a unit test: a newcomer's wait that began in long rounds keeps its count when rounds become short. Five rounds of ten minutes became five of 30 s. The folder does not keep the period for which it was drawn. See [bug 1220](bugs/bug-1220-wait-of-another-period.md).
- Shown in a unit test: if a clock is [set back](bugs/bug-877-visit-clock-set-back.md) during a sleep, the client sees only the sum of both. After a sleep of 50 minutes, its visit was 31 to 52 minutes late. See [bug 1221](bugs/bug-1221-set-back-asleep.md).
- Seen: in the extension, during Lock, a second page says "could not go on" for a second. It keeps saying "locked" after the first unlocks, and then opens with any passphrase. See [bug 1224](bugs/bug-1224-second-page-during-lock.md).
- Seen: a request that is under way when a front's link times out gets a closed connection, and not a 503.
- `vote upgrade` cannot check an old server's folder, so the fence can land in a copy.
- One server can tell of an enrolment or a carried motion a moment before another denies it (bug 1011).

## At 043aab6b

A model that wrote none of the code judged three runs with new seeds, without liars or whole tables. Nothing forked, and no post was doubled or silently lost. About 50 promises were not checked.

| run | result |
| --- | --- |
| 24 faults within the budget, with real fronts | All 58 rounds were published. A front exited when its server was restored without `fronts.toml` |
| 56 faults, with changes of era | **Halted** when six servers were killed while the seventh's seat changed hands. That is the wait at a start. In a smaller repeat, `resume` ended it |
| Five or six lost disks | **Halted** in a stuck round. In a smaller repeat, a void ended it. Earlier, P28 broke: 41 s of 40 |

It left these leads.

- From reading: after three servers are rebuilt at once, a visitor may seal its only header to their lost keys. See [bug 1222](bugs/bug-1222-false-first-number.md).
- From reading: a desk whose requests take over 4 s may never call itself current. One that lacked a text exported with no notice, which was [bug 1342](bugs/bug-1342-desk-lacks-texts.md).

## At 6a51bb91

A model that wrote none of the code judged 17 runs with new seeds, on seven crowded cores. They had two liars in large widenings, rescues, five and six old or empty disks, voids, and outages of over 30 rounds.
No saved post was lost or doubled, no round forked, and no answer was stale. Of 133 promises, 89 held, 5 broke and 39 were not checked. An eighteenth run was void, since its harness gave a wrong word.

| promise | how it broke |
| --- | --- |
| P27 | Bugs [1282](bugs/bug-1282-early-outage.md) and [1285](bugs/bug-1285-busy-past-the-deadline.md) |
| P28 | Only after five or six lost disks, which is a limit |
| P23, P24 | At a period of 4 s. Probably `short-period` |
| P30 | At that period, and at a change of era. Probably `era-gap` |

P17 is counted as held, though two posts never came out in one run. They were probably kept posts, which that harness did not send again. The run was not repeated.

The testers of that commit, and of the fixes after it, left these leads.

- Four leads about fronts and `withhold` were bugs [1301](bugs/bug-1301-fronts-after-a-move.md), [1302](bugs/bug-1302-front-without-a-file.md), [1303](bugs/bug-1303-withhold-miscounted.md) and [1304](bugs/bug-1304-retired-front.md).
- Seen once: a client was left out beside one liar and a wiped server. The drill's liar still signed with a former colluder's key, and named every third client in that server's empty rosters. The client's number was a multiple of three, so that run had three faulty servers. That is from reading.
- A door's clock that jumped a day forward and returned gave that day a second limit. That was [bug 1343](bugs/bug-1343-door-clock-ahead.md).
- A liar that kept announcing new URLs grew a reader's log and memory. That was [bug 1344](bugs/bug-1344-endless-moves.md).
- In long rounds, one failed write showed a post as too late to cancel, and a visit's end cut short a search for texts. Those were bugs [1340](bugs/bug-1340-failed-write-too-late.md) and [1341](bugs/bug-1341-visit-ends-search.md).
- The desk had no notice of missing texts, and a long search could get status 431. Those were bugs [1342](bugs/bug-1342-desk-lacks-texts.md) and [1345](bugs/bug-1345-long-search.md).

## What the fixes from 6a51bb91 to 196b8b55 cost together

The workload *steady* has 2,000 clients, 1,000 posts a round, a period of 8 s, and no fault. Each commit played it three times, alternately, on an idle machine of 32 cores. Every promise held in every run.

| in a round | factored, before | after | whole, before | after |
| --- | --- | --- | --- | --- |
| the busiest server's CPU, s | 1.8 to 1.9 | 1.8 to 1.9 | 4.1 | 4.1 to 4.5 |
| its traffic in, MB | 8 | 8 | 249 to 250 | 249 to 251 |
| from the close to co-signed, median, s | 0.19 to 0.20 | 0.19 to 0.20 | 0.26 to 0.27 | 0.25 to 0.27 |
| a client's upload, KB | 0.7 | 0.7 | 277.3 | 277.3 |
| a client's memory, KB | 212 to 230 | 261 to 266 | 404 to 447 | 450 to 515 |

All processes together used 4% more CPU. We did not look for the cause of that, or of the clients' memory. No bypass or rescue ran, so their costs under attack are still only calculated.

## At aa0f3d82

A model that wrote none of the code played about 25 runs with new seeds. Up to ten federations shared seven cores, at a load of 200 to 390. No saved post was lost or doubled, no round forked, and no answer was stale.
Of 133 promises, 106 had a case, some only in part. Two more such models tried 33, by hand, on the clients and the operators' tools. P40 and P48, on anonymity, cannot be checked from a record of requests. P69 needs full size. P53 and P64 had no case.

| run | period | broke | what is known |
| --- | --- | --- | --- |
| two short stalls | 30 s | P27 | [Bug 1322](bugs/bug-1322-two-stalls.md) |
| *vigil* | 24 s | P26 | A round lacked 133 of 1,520, beside a liar and a dead server. The clients' timers ran 4 s late just before the deadline |
| *deluge* | 20 s | P24, P97 | Two widened rounds aborted beside two faults, since the log was slow. The cores were full |
| *changeover* | 8 s | P24, P26, P28, P70 | After five servers were killed at a change of seat, one round aborted and the next lacked 7. It held at 16 and 20 s |
| *within* | 12 s | P24 | One round stalled beside two cut servers. That fault did no harm at 20 s |
| *overdraft* | 10 s | P27 | One client missed the round of a power cut, beside a liar |
| *flooders* | 10 s | P24, P70 | On one shared core, 97 spammers missed a round. It held on two |
| *away* | 5 s | P23 | One round was 1 s late. P17 held |
| by hand | | P75, P91, P102, P124 | Bugs [1300](bugs/bug-1300-seated-410.md), [1346](bugs/bug-1346-flip-costs-last-copy.md) and [1348](bugs/bug-1348-click-moves-cancel.md) |

Only the first and the last row were repeated. For the others, want of CPU or a short period is likely, and was not shown.
The real programs upgraded whole from 6a51bb91, from 77fa7de7, and from b1f8cdc by way of cd2b45a and 77fa7de7.

These leads are left.

- Seen twice: after 12 s, upgraded servers said only that an old one could not be reached, and not that it ran another version.
- Seen once: in rounds of 65 s, the first round after wrong clocks were put right also aborted.
- Seen once: on a stopped mirror that had lost its list, `withhold --undo` said that a withheld post was not withheld.
- Seen once: a damaged `recent0` emptied a reading client's list of posts, with no message.
- Seen once: after a kill just after "Published", the post's text came back on the page. It was not published twice.
- Seen in 2 tries of 87: `withhold` on a desk under heavy searching failed, and said that its index was too busy.
- Seen: about 24 of 6,000 altered copies of a round passed `Round.Verify`, each with its record unchanged. Nobody traced which bytes those were.
- From reading: `join --proxy` that fails before it has made a folder does not remember the proxy.
