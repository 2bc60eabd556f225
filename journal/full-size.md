# The first runs at full size

These runs are all of whole tables, before factored tables and the short download. The targets are those of that time. Every run on many machines
is listed, the failed ones too. For the present code, see [the benchmarks](../docs/benchmarks.md).

## The machines

Seven virtual machines of 8 cores and 32 GB for the servers, and 25 of 2 cores for the clients unless a run says otherwise: AMD EPYC
with AVX-512, on hosts shared with others. An idle core hashed SHA-256 at 1.3 to 2.1 GB/s. Identical servers in one run differ in CPU time
by a third. Traffic went through tunnels that use the machines' own cores, and carried 2.4 to 6 Gbit/s each way.
**One set of machines is much better than another,** so compare two runs only if they are said to have shared theirs.

The 150 ms between servers comes from the drill's relay, which delays bytes but, unlike a long cable, does not make TCP open its window
slowly. When the network itself added the delay it carried only 1.75 Gbit/s, less than a round needs; those runs are
[further down](#a-link-that-is-too-thin). Clients had no added delay.

To repeat a run, follow [the recipe for many machines](../docs/drill.md#on-many-machines) with the workload named. Every figure is a field of the
`report.json` that `lanternwall-drill merge` writes. `python3 drill/outside/check.py WORKLOAD history.jsonl` gives a second, independent verdict.

## The targets

For [`drill/workloads/standard/full.json`](../drill/workloads/standard/full.json): 50,000 clients, a tenth of whom drop out of each round, a burst of 1,400, one bad
table, a liar and a killed server. Each figure is the range over the runs in the next table. CPU is also given scaled to a core that hashes at 1.45 GB/s.

| | target | measured | |
| --- | --- | --- | --- |
| violations; rounds lost | 0 | 0; 0 | met |
| close to co-signed, slowest round, all well | 3 s | 1.7–1.8 s | met |
| the same with two faulty servers | 6 s | 1.6–2.0 s | met |
| last byte to five receipts, p99, all well | 2 s | 1.0–1.7 s | met |
| a client's upload | 300 KB | 284 KB | met |
| a client's CPU | 4 ms | 4.1–4.6 ms, scaled 5.0–5.5 | **missed** |
| a client's upload in quiet rounds | 50 KB within 20 rounds | 39–40 KB; under 50 from round 17 | met |
| the busiest server's CPU | 25 s | 28–36 s, scaled 38–43; the least busy, 23 s | **missed** |
| a server's peak memory | 10 GB | 8.0–8.8 GB; 11.8 in a server that is catching up | met while all are well |
| a server's disk writes | 0.75 GB | 0.14–0.16 GB | met |
| finding one culprit, against testing all one by one | 5% of the CPU; 1% re-read | 0.15%; 0.53% | met |
| 200 culprits; two entries that forward to only five | out within a period | 2.1 s; 2.0 s | met |
| decoding 1,400 posts | 100 ms | 19–21 ms | met |
| server CPU for each client, 50,000 against 5,000 | 1.1 times | 0.4 times | met |

**The server's CPU.** After five changes the profile is flat, and two fifths of it is moving 10 GB through TLS and the kernel.
[The journal](server-cost.md) has each attempt, and the prices of those that remain.

**The client's CPU.** Building a submission is 1.2 ms, down from 2.4 by [sealing once a key, a faster hash and less garbage](sealing.md).
The rest is checking a dozen signatures, TLS, the reconnections of those that drop out, and the drill's own bookkeeping, which the figure
includes. We then spent 0.9 ms [to save 23 KB](records.md#compressing-the-newest-round).

**Waits.** From handing over a post to seeing it published takes 33 s at the median and 93 s at p99. That is the workload's doing: its posts
arrive in the last second of a period, and one sender in a hundred drops out of two rounds running.

## Every run of `full`

| commit | violations | slowest round: well / faulty | receipts p99: well / faulty | wait p50 / p99 | each server's CPU a round | peak memory | a client: up / down / CPU |
| --- | --- | --- | --- | --- | --- | --- | --- |
| df49b8d | not judged | 1.8 / 1.8 s | | | 27–34 s | | |
| 03c10a9 | 0 | 1.78 / 1.91 s | 1.45 / 3.70 s | 33 / 93 s | 25–32 s | 8.6–10.0 GB; the liar 12.1 | 285 / 77 KB / 4.3 ms |
| 7faf25c | 0 | 1.73 / 1.93 s | 1.70 / 1.67 s | 33 / 93 s | 25–35 s | 8.3–8.8 GB | 285 / 77 KB / 4.5 ms |
| 435d0a7, power cut | 0 | 1.76 / 1.95 s | 1.33 / 4.58 s | 33 / 93 s | 25–36 s | 7.9–8.5 GB; server 2, 11.8 | 285 / 77 KB / 4.6 ms |
| 29b6edc, [200 machines](#clients-on-200-machines) | **collapsed** | | | | | | |
| c4bfe2e | 0 | 1.78 / 1.56 s | 1.01 / 1.52 s | 33 / 93 s | 23–28 s | 7.7–8.0 GB | 285 / 44 KB / 4.1 ms |

- The first run published every round, but we deleted its readers' record by mistake before merging it.
- The liar at 03c10a9 ran without the server's setting for the garbage collector.
- The power cut is [`drill/workloads/benchmarks/power.json`](../drill/workloads/benchmarks/power.json). Server 2 lost its power, and its unsynced writes, 7 s into period 7
  while server 5 was lying, and came back 60 s later. No submission missed its round.

**Seen from outside** the machines, by their hosts, in samples of half a minute during the runs at 7faf25c and 435d0a7: the busiest server used 46 to 51% of its
8 cores, which includes the tunnels and the drill's relay, and none held more than 34% of its 32 GB. At c4bfe2e, on faster machines, it was 39 to 41% and 27%. The servers' own figures above come from the kernel.

## Other runs at full size

| workload | commit | what happened |
| --- | --- | --- |
| [`culprits`](../drill/workloads/benchmarks/culprits.json) | 435d0a7 | No violation. 200 malformed tables were convicted in one round, which was out 2.08 s after its close. With two entries forwarding to only five, rounds took 2.0 s at most, but receipts' p99 was 9.7 s and a server used 58 s of CPU and 10.8 GB |
| the same | d53e081 | **Collapsed** while warming up, on overloaded links: [the journal](full-links.md) has the cause and the fix |
| the same | before bcb67a0 | Every round published, but the drill failed: four servers exited once at the start, because the previous run still held their ports |
| [`blackout`](../drill/workloads/benchmarks/blackout.json) | before bcb67a0 | No violation. All seven lost power, and unsynced writes, twice for 10 s: once just after a round was published, and once with a round's receipts given. No round aborted, and that one was out 11.9 s after its close. 176 submissions missed a round |
| [`wide`](../drill/workloads/outside/wide.json) | 7faf25c, f33d994 | No violation, by either checker, under ten attacks and six faults. The slowest round took 2.7 and 2.4 s. In the worst rounds receipts' p99 was 16 and 10 s, and clients uploaded 406 KB |
| the same | d8ad432 | No violation and no aborted round, but **much the worst tail**, on a fresh set of machines. With two servers gone, one round took 30.1 s and the next 24.2 s, of the 60 allowed; 20,895 submissions missed that second round, which kept 25,285 against a minimum of 25,000. Servers reached 18 GB, and used more CPU in every round than in the runs above, which suggests slower machines. [Server 1's link was full](straggler.md) |
| the same | 7a43b5f | **Violation:** a round aborted with 24,906 participants, with two servers faulty, on poor machines. [The probable cause](full-links.md#third-attempt-a-link-that-cannot-carry-the-round-at-all) was changed in c4bfe2e |
| the same | c4bfe2e | No violation, and no submission missed its round. The slowest took 3.0 s, and receipts' p99 under faults was 5.1 s. The machines were good, so this does not show that the failure above is cured |
| the same, three servers capped at 2.4 Gbit/s | c4bfe2e | Stopped after three periods, and not judged. No round had aborted; one in the warm-up took 32 s |
| [`straggler`](../drill/workloads/benchmarks/straggler.json) with 50,000 clients on 50 machines, 900 posts, 20 culprits, and server 1 capped at 2.3 Gbit/s by the network | 4500503; 7e152c0 | On the same machines. Before: a round of 27.7 s, and **a violation**, 18 clients out of four rounds running. After: 4.5 s at worst and no violation, but 4,127 submissions missed a round |
| `blackout` | c4bfe2e | **Failed:** 3 of 4,500 posts had not been seen published when the run's time was up. By our mistake the first cut lasted 103 s, not 10, and two more followed. Five rounds aborted, one of them given up. [The details](../docs/promises.md#at-full-size-on-separate-machines) |
| [`first`](../drill/workloads/benchmarks/first.json) | 0cdad5a | No violation. 47 s of CPU and 17.8 GB, before the work on cost |

### A link that is too thin

`first` with `prepare --real-rtt`, on a network that itself added 150 ms and then carried 1.75 Gbit/s of the 2.2 wanted.

| commit | `uplink_mbit` | rounds | slowest | receipts, all well, p50 / p99 |
| --- | --- | --- | --- | --- |
| 8535a33 | | **collapsed** | 22.6 s | |
| 71999a4 | 1,600 | all published | 2.6 s | 2.8 / 8.7 s |
| 19e5fa8 | not set | all published | 2.7 s | 8.1 / 12.5 s |

With every server capped at 1.6 Gbit/s, which is less than a round needs, 50,000 clients at first got no round published, and now get rounds of
29,000 to 40,000. [The journal](full-links.md#third-attempt-a-link-that-cannot-carry-the-round-at-all) has those eight runs.

### Smaller and larger crowds

[`crowd`](../drill/workloads/benchmarks/crowd.json), with `clients` changed.

| clients | commit | each server's CPU a round | for each client | receipts p99 | slowest round | peak memory |
| --- | --- | --- | --- | --- | --- | --- |
| 5,000, stopped early | a4bccea | 6.6–9.8 s | 1.3–2.0 ms | | 1.4 s | |
| 5,000, no violation | 7e152c0 | 7.2–11.3 s | 1.4–2.3 ms | 1.0 s | 1.5 s | 0.9 GB |
| 50,000 (`full`) | c4bfe2e | 23–28 s | 0.5–0.6 ms | 1.0 s | 1.8 s | 8.0 GB |
| 75,000 | 19e5fa8 | 46–68 s | 0.6–0.9 ms | 13.4 s | 2.8 s | 17.3 GB |
| 100,000, **failed** | 2eb01c6 | 57–83 s | | | 29.6 s | 27.8 GB |

**75,000 is the largest crowd that these machines have carried**, with no violation and no submission missing its round, but with nothing
to spare: while all 75,000 took part, before the dropouts began, up to 1,009 missed a round. **The network gives way first.** Forwards queue,
receipts come late, and late forwards turn into repairs; CPU was then under a third of what the machines have. Five servers can seat 75,000 clients, so that is also
the most that could survive two failures.

**100,000 is too many.** With the clients on 35 machines, four rounds aborted and then four published, with 82,141, 91,045, 88,243 and 65,857. The server that we looked at had all its 15,000
seats taken, and memory was still rising when we stopped. An earlier try at 29b6edc, with the clients on 100 machines, admitted at most 1,417. Nothing between 75,000 and 100,000 was tried.

### Clients on 200 machines

**This has been tried once, and failed.** `full` at 29b6edc, with 200 one-core machines of which one never started, did not get through its warm-up: two rounds aborted with 4,857 and 4,205
participants, and we stopped it. The tunnels between these machines slow down as their number grows. Among 208, a bare TCP program got 170 to 210 MB/s into six of the
servers, and a round needs 205 MB/s on average. So that network cannot pass `full`, though the collapse was ours, and has been worked on since. The most machines over which a passing
run of 50,000 has spread its clients is 50.

## On one machine

The runs above are all from before [the rules for a full link](../docs/protocol.md#a-full-link), which have been run only here. [`shaped.sh`](../drill/benchmarks/shaped.sh) puts each server
behind a link of its own speed. With a fifth of the crowd, and three links at a fifth of 2.4 Gbit/s, the slowest round fell from 32 s to 1.5 s, and three failed runs became three that
passed. Receipts on such links take 10 s at the median and 20 s at p99. [The journal](late-or-missing.md) has the runs, and the command.
At 4ef7de3 [`backwash`](../drill/workloads/outside/backwash.json), with two liars, passed three times of three at the speeds that the guide asks. **With three links thinner it fails:** 87 to 726 submissions missed a round, where 477 to 7,705 had.
[`undertow`](../drill/workloads/outside/undertow.json) **fails** too: censors kept clients with an uplink of 512 kbit/s out of a round 8 and 10 times.

    go test ./internal/whole/table -run '^$' -bench Decode -cpu 1        # 1,400 posts: 19 to 21 ms
    go test ./internal/whole/tally -run '^$' -bench Find -cpu 1          # one culprit: 70 ms and 266 re-read; one by one: 47.8 s
    go test ./internal/submission -run '^$' -bench . -cpu 1        # each step of a client and of a server
    lanternwall-drill drill/workloads/standard/quiet.json --out quiet             # 39 to 40 KB; its burst cost two aborted rounds
    lanternwall-drill drill/workloads/benchmarks/soak.json --out soak

These were on a Xeon that hashes at 1.46 GB/s, but for the soak. The comparison with testing one by one uses the same code, which has a fixed
cost for each sum; against code tuned for single clients we estimate 1.5%.

**500 rounds** of 2 s, with churn and 24 kills, wipes, pauses and rollbacks, on one 8-core machine at 03c10a9: no violation and no aborted
round. The three servers that ran throughout stayed between 77 and 87 MB and between 226 and 252 open files from the first tenth of the run to the last.
Their folders grew from 8 to 14 MB, which is what 500 rounds of 11 KB add to the archive.
**At edd6748 the soak failed,** on four cores beside two large runs: 38 of its first 75 rounds aborted with too few participants, and none after. Its clients were running up to 4.9 s
late. On eight cores of its own it passed twice, with no aborted round: at 071a2c1, and at 4ef7de3 with 81 to 86 MB and 299 to 314 files throughout.

**`bench` against the first version that passed it**, alternately, three times each, is in [the journal](baseline.md): at 6530046 a client's download
had fallen by 49%, a server's CPU by 23% (14% in an earlier comparison) and its memory by 30%, and the p99 of waits by 8%. The median wait rose by 1%. Later changes [may cost 3% more CPU](late-or-missing.md#the-link-was-full-of-copies).

**Two trade-offs** were built both ways: [one upload through an entry, or seven parts sent directly](entry-or-direct.md) (283 KB against
675), and [the two-step decoder, or plain peeling](decoder.md) (a table of 276 KB against 391).

**Fuzzing.** `bash .ci/fuzz 10m` at a4bccea ran each of the 50 targets for ten minutes on a core of its own, and found no failing input. Two ended
with the fuzzing engine's own "context deadline exceeded" as their time ran out. At edd6748 the five targets of `wire`, `server` and `spool` ran for two minutes each, and found none.
