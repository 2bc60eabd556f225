# The benchmarks before dealings and batches

These runs are from before the review of b1f8cdc, unless they name a later commit. Factored tables then had an earlier design, with a claim of 1,264 bytes, and the targets below.
That design carried 50,000 clients at 7.8 KB each a round, and missed its targets for CPU. [The benchmarks](../docs/benchmarks.md) have today's figures.

## On separate machines

After the table below was measured, each round gained [one block of the log](void.md#what-it-costs). **The slowest round took 0.5 to 0.8 s longer, on other machines, and misses its target of 2.5 s when all is well.**

The workload is `full`. The servers have 8 cores and are 150 ms apart. The column for whole tables is from 793895f. That for factored tables is the run on 200 machines, at d27c30d, but for a client's CPU. That is from set A, at 7b9495b, and ranged from 2.6 to 4.2 ms over all runs.

| | target | factored tables | whole tables | ratio |
| --- | --- | --- | --- | --- |
| violations; aborted rounds; clients that missed a round | none | none | none | |
| a client that does not read: up | 9 KB | 4.7 KB | 292 KB | 0.016 |
| down | 5 KB | 3.1 KB | 5.4 KB | 0.57 |
| CPU | a third of whole tables' | 3.0 ms | 8.0 ms | **0.38, missed** |
| the busiest server: CPU a round | a quarter of whole tables' | 22.6 s | 55.7 s | **0.41, missed** |
| bytes in | 0.4 GB | 0.23 GB | 5.9 GB | 0.04 |
| peak memory | 2.5 GB | 2.4 GB | 10.5 GB | 0.23 |
| close to co-signed, slowest round: all well / two faulty | 2.5 / 6 s | 2.3 / 3.6 s | 1.9 / 1.9 s | 1.2 / 2.0 |
| last byte to five receipts, p99: all well / two faulty | 1.5 / 5 s | 1.1 / 1.3 s | 12.6 / 13.4 s | 0.09 / 0.10 |
| a post's wait, p50 / p99 | | 33 / 93 s | 33 / 123 s | |

Machines differ twofold, so trust the ratios. Whole tables ran on set A below, where factored tables cost a server the same 22.8 s.
[The journal](factored-tables.md#the-servers-cpu-a-target-that-we-missed) says where the CPU goes, and what we tried. The waits are mostly the workload's doing. Its posts
arrive in the last second of a period, and one sender in a hundred drops out of two rounds running.

## How to repeat it

Follow [the recipe for many machines](../docs/drill.md#on-many-machines), and add `--tables whole` for whole tables. Every figure is a field of the
`report.json` that `lanternwall-drill merge` writes.

Ours were virtual machines on shared hosts, whose cores hash SHA-256 at 1.6 GB/s. Sets A, C and D had seven servers of 8 cores, and set B seven of 4. The clients were on 5 to 25
more unless a run says otherwise. The 150 ms comes from the drill's relay, which delays bytes but does not make TCP open its window slowly, as a long cable does.
Two commits below, f96ac40 and c63543e, were built before they were rebased, so those names are not in the history.

## Every run at full size

A run first *warms up*, until every client has taken part. The *ratchet* lets a client send its seeds once in ten rounds. Each run was made once. [Both checkers of that time](testing.md#one-checker) passed it, no round aborted and no client missed a round, unless the last column says otherwise.

| run | commit, set | slowest round: well / faulty | receipts p99: well / faulty | server: CPU, memory | client: up, CPU | notes |
| --- | --- | --- | --- | --- | --- | --- |
| `full` | b0f2587, A | 2.3 / 3.6 s | 1.1 / 1.3 s | 32.5 s, 1.2 GB | 7.3 KB, 3.2 ms | |
| `full` | 7b9495b, A | 1.9 / 3.5 s | 1.0 / 1.3 s | 22.8 s, 2.4 GB | 7.2 KB, 3.0 ms | |
| `full`, 500 Mbit/s, the network's own 150 ms | d00b6a3, B | **4.2 / 7.1 s** | 1.3 / 2.4 s | 22.3 s, 2.0 GB | 7.3 KB, 3.0 ms | misses both targets for a round's time |
| `full`, with [the ratchet](sealing.md#step-3-dealing-seeds-once-for-ten-rounds) from here on | f96ac40, B | 2.5 / 4.4 s | 1.1 / 2.7 s | 20.0 s, 2.4 GB | 4.7 KB, 2.6 ms | |
| `full`, clients on 200 machines | d27c30d, C | 2.3 / 3.6 s | 1.1 / 1.3 s | 22.6 s, 2.4 GB | 4.7 KB, 4.2 ms | 250 clients to a process share its fixed costs |
| `full`, with [budgets](budgets.md) and [confirmed rounds](void.md) | 1ac3a7d, D | **3.1** / 4.1 s | 1.1 / 1.3 s | 24.1 s, 2.3 GB | 4.7 KB, 2.8 ms | misses the target of 2.5 s. The median was 2.6 s |
| [`power`](../drill/workloads/benchmarks/power.json): server 2 loses power at peak ingest beside a liar, and later all seven do | d27c30d, A | 1.9 / 3.5 s | 1.0 / 1.3 s | 21.7 s, 2.3 GB | 4.9 KB, 3.2 ms | The first cut cost nobody a round. The second lasted 14 s, and its round was aborted unopened. No post was lost |
| the same, with the cuts near a close | c63543e, C | 3.6 s in all | | | 4.6 KB, 2.7 ms | **The drill failed:** the cut erased its own record that the liar had lied. One round aborted, and no post was lost |

These are from before the ratchet, so a client's upload is 2.5 KB larger than above.

| run | commit | slowest round | server: CPU, memory | notes |
| --- | --- | --- | --- | --- |
| [`tide`](../drill/workloads/standard/tide.json): three times the usual posts, two servers gone | 7b9495b | 4.3 s | 23.6 s, 2.6 GB | waits: p99 100 s |
| [`ambush`](../drill/workloads/standard/ambush.json): two servers withhold, lie and censor | 7b9495b | 4.5 s | 27.2 s, 3.0 GB | receipts: p99 7.9 s |
| [`wide`](../drill/workloads/outside/wide.json): ten attacks and six faults | 7b9495b | 3.9 s | 29.5 s, 2.7 GB | 8.8 KB up |
| 100,000 clients, no faults | d00b6a3 | 2.7 s | 41.3 s, 3.0 GB | 620 MB in |
| [`surge`](../drill/workloads/standard/surge.json), with only 10,000 | 7b9495b | 2.9 s | 7.7 s, 0.8 GB | 60 MB in |
| 50,000 at a period of 15 s, no faults | d00b6a3 | 2.0 s | 18.2 s, 2.5 GB | waits: p99 48 s |
| at 10 s | d00b6a3 | 2.0 s | 19.7 s, 2.9 GB | receipts: p99 2.5 s; 10 KB up |
| at 6 s | d00b6a3 | | | **collapsed** |

**The largest crowd that we ran is 100,000, and seats give way first.** These machines let a process open 20,000 files, which is 15,000 seats. So seven servers seat 105,000, and five seat 75,000.

**The shortest period that carried the crowd was between 6 and 10 s.** At 6 s the clients' machines were at 97% of their CPU, and the servers at 55%. So the load generator gave way first, and
[the collapse fed itself](factored-tables.md#overload). That was [bug 26](bugs/bug-26-collapse.md). A real federation can no longer choose a period under 20 s.

Some warm-ups stalled and aborted rounds, when the whole crowd enrolled at once. Enrolments have been paced since 25a2e55.

### Whole tables

| run | commit | what happened |
| --- | --- | --- |
| `full` | 793895f | The column in the first table. Receipts are slow because the links are full |
| `full`, before the short download | 84145bc | No violation, but 4,798 submissions missed a round. A server used 66 s. Waits were shorter: p99 96 s |
| `tide` | 513cd75 | Passed. The table did not grow, and posts took turns. But five rounds aborted as overfull, and **waits were 239 s at the median and 635 s at p99** |
| `tide`, an earlier try | d00b6a3 | **Failed.** Six rounds aborted in the burst, and one was thinned. While the last posts were waiting, we added 172 machines to the network. Its links slowed, eight rounds aborted, and the run ended with posts unpublished |
| `ambush` | 513cd75 | **Failed,** on links that carried about 3 Gbit/s in. Two liars thinned rounds from 45,000 to as few as 17,000, and several aborted. Rounds took up to 36 s. Five rounds of the warm-up aborted too, and an earlier try never got through its warm-up |

[Earlier runs](full-links.md#the-first-runs-at-full-size) are in the journal.

## The soak

    lanternwall-drill drill/workloads/benchmarks/soak.json --out soak

**The soak stays level.** It plays 500 rounds of 2 s, with churn and 24 kills, wipes, pauses and rollbacks. At d27c30d, on 8 cores, it had no violation and no aborted round.
The three servers that ran throughout were sampled every 150 s. They stayed between 95 and 114 MB, and between 275 and 323 open files. At so short a period, 274 submissions missed their round.

## What two liars cost the others

Two liars raise an honest server's CPU 2.3 to 2.6 times, and its memory 1.2 to 1.4 times. The aim is three times at most. **On one set of machines a single round missed it,** at 3.4 times.
Liars could also flood the ports with handshakes, as [any stranger can](../docs/threat-model.md#what-each-input-can-cost). Our attackers make only about 60 a second. **With such a flood the aim would be missed,** by calculation.

The workload is [`liars`](../drill/workloads/benchmarks/liars.json): 10,000 clients, six periods of 30 s, and two servers that `exhaust`, `lie` and `bloat`.
A quiet run is the same without its faults. The figures are for the five honest servers, and each ratio compares a server with itself.

| tables | run | CPU a round: mean, most | ratio: mean, worst server, worst round | peak memory | ratio |
| --- | --- | --- | --- | --- | --- |
| factored | quiet, without the budgets | 6.8 s, 7.9 s | | 420 MB | |
| factored | two liars, without the budgets | 56 s, 79 s | 8.2, 9.9, 13 | 3,650 MB | 8.8 |
| factored | quiet | 6.2 s, 7.4 s | | 425 MB | |
| factored | two liars | 16.2 s, 19.6 s | 2.6, 2.8, **3.4** | 516 MB | 1.2 |
| factored | quiet, at 1ac3a7d on 8 cores | 10.7 s, 12.6 s | | 424 MB | |
| factored | two liars, on those machines | 24.2 s, 30.3 s | 2.3, 2.3, 2.7 | 570 MB | 1.4 |
| whole | quiet | 11.6 s, 14.2 s | | 1,797 MB | |
| whole | two liars | 27 s, 37 s | 2.3, 2.5, **3.1** | 1,989 MB | 1.1 |

    lanternwall-drill drill/workloads/benchmarks/liars.json --out attacked
    drill/benchmarks/liars.py drill/workloads/benchmarks/liars.json attacked

Each run was made once, and every promise held in each. Each server had a virtual machine of its own. The liars had 8 cores, and the others 4, or 8 with whole tables and at 1ac3a7d.
The first two quiet runs differ by no more than the machines drift. Only in the fourth and sixth rows did the liars also spoil every packet that they forwarded.
[The journal](budgets.md#lying-servers-and-hostile-members) says what changed after these runs, and what the attackers do not try.
