# The check of promises, repeated while the bugs were mended

**No run lost, doubled or forged a post, and none forked or crashed.** Answers from a server that had not caught up no longer occur.
Each promise that still broke is among [the known issues](../README.md#known-issues), but for one that was probably a race in the check.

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

The last rule failed. A server that had just been cut off said `serving` for up to 5 s while it answered 503. That was mended with [bug 28](bug-28-keyless-serving.md), and has a test.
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
| [Bug 186](bug-186-opener-chose-short-period.md): the stranger has a loopback address | Yes. The same commands must give the same answers |
| [Bug 205](bug-205-index-and-round.md): the test fetches the rounds that it wants | **No.** It fetched them with all their texts, which no peer has. So it passed when the later round was erased and wanted. It now gets only the damaged round, and fails then |
| `starve`, `starve-restart` and `starve-usual` have their limits in `cpu` | The load is the same, but for `starve-usual`'s limit, which begins 1.5 s later. The verdict is weaker, because `cpu` turns on the excuses of the next row |
| The checker excuses a squeeze, and a change of keys under a limit | **No.** Both count as an outage of all seven servers, and so does a squeeze of the clients. A change of keys excuses three or four rounds in every ten, however high the limit. No promise has that exception |
| The marks `slow-recovery`, with `comesBack` | Stricter than the one mark on the whole drill at 8be2210. **But the bound is loose.** It is seven periods, where the known issue says five. In `starved`, two of the three calm spans after a squeeze have six periods, so nothing bounds those recoveries |

The last three rows are from reading, and describe 1f161f6.

## Tests that were changed after 1f161f6

Each was judged by a tester who had not written it.

| change | as strict as before? |
| --- | --- |
| [Bug 200](bug-200-silence-after-outage.md): a client asks every server once in each round that it misses | Yes. It drops only the demand that was the bug. It fails if the client does not ask the rest, or asks one server twice. The old test allowed the latter |
| Bug 205: the archive's test gets only the damaged round | Stricter. It fails if the search stops at the damage |
| `TestRealServersAdmitAClientBesideAnAbsentServer` is new | It fails if no server can be named absent. It passed six times of six on full cores, and did not skip. It skips if its round stalls, so it would not show a bug that only stalls that round |
| `TestABrokenLink…` was `TestOneLostPush…` | Yes. Only its name, comment and mark differ |
| The reader's test of servers that move in turn takes an outage as a parameter | Yes, with no outage |
| [Bug 240](bug-240-damaged-index-entry.md): two tests' cases with an unreadable index demand the whole round at once | Yes, for the text. One case no longer checks the exact list of wanted rounds |
| [Bug 259](bug-259-restored-folder-test.md): a restored folder may recognise its post | It was slightly weaker. The tester made it fail on any second sending |
| [Bug 260](bug-260-false-fork-after-an-upgrade.md): the ledger's tests compare admissions | That had been dropped for ledgers without the upgrade. The tester put it back |

## Explained later

- With two servers killed beside a liar, one round lacked 89 of 600 clients. Later runs lacked 78 and 139. That is what is left of thin rounds: under a quarter is missing, so the round is opened.
- In a run with spam, a client reported a post as published in a round that no reader saw. It happened again, and a server's log had the round. The readers had stopped.

## Leads

- Feeds between servers relied on TCP to notice a dead connection. That is now [bug 151](bug-151-dead-feed.md).
- A retried write of a client's losing header could land after that of the admitted one. That was [bug 141](bug-141-two-headers.md).
- Over 8,192 hostile members at one entry can overflow its queue to an honest peer. That is [bug 143](bug-143-entry-burst.md), which is open.
- A fallen crowd halved a factored table, so an overfull round could follow. That was mended with [bug 34](bug-34-overfill.md).
- A post's ID has 64 bits. Someone with a seized key, who has seen one text in a voided round and again in the bulletin, could prove authorship in about 2⁶⁴ hashes. That is [bug 226](bug-226-seized-key.md), which is open.
- Excluded members could get honest readers disconnected. That was [bug 142](bug-142-lapsed-budget.md).

These came from reading the later fixes:

- An upgrade between a thin round's Audited and its verdict could split the votes. That was [bug 223](bug-223-split-votes-at-an-upgrade.md).
- A pause of the log of 4 s and a clock that is 1 s slow could get an honest server named absent. That was [bug 224](bug-224-slow-clock-named-absent.md).
- The wait of [bug 135](bug-135-early-close.md) counts only Holdings that were sent before the deadline. True by reading, and no bug: Holdings go out every 100 ms, after one write.
  Only an upload from that last moment is missed, as if it had come late. A server whose disk takes seconds for the write is a third faulty one. No test was written.
- A lost index and a `federation.toml` from an earlier era cost the archive's later rounds. That was [bug 220](bug-220-archive-of-a-later-era.md).
- At a change of era, `join` and `newsroom cancel` could fail. That was [bug 222](bug-222-requests-at-a-change-of-era.md).
- A restored folder said that a cancelled post will never be published. That was [bug 221](bug-221-cancel-in-a-restored-folder.md).

These came last, by reading. **None was tried, and none has a test:**

- A server takes [the file `before`](bug-210-forgotten-admissions.md) for absent if it cannot read it. That file also compares by a client's number, which can change.
- Votes other than those on a newsroom still trust one status to say that they are already cast. See [bug 293](bug-293-stale-vote-called-cast.md).
- A server whose machine has slept may give a stale answer, as [a mirror did](bug-267-mirror-after-sleep.md).
- A leftover segment of an earlier era may be served to a peer, which would then name an honest server as a liar.
- A page that is frozen while its ring of rounds wraps may show a hole without naming it. It did: see [bug 353](bug-353-frozen-page.md).
- With a lost index and several damaged rounds in a row, a post that imitates a round might [refuse a start](bug-220-archive-of-a-later-era.md).

One was seen in virtual time, and is not mended. If all seven servers hang up in the middle of each upload, a client makes 43 handshakes a round.
