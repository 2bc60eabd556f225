# What dealings and batches cost at full size

With 50,000 clients, eae0279 met the targets for a client's bytes and a round's time. It missed those for CPU, memory and receipts. [The benchmarks](../docs/benchmarks.md) have the targets and the commands.

These fifteen runs are all that this comparison made. None had a violation, an aborted round, a missed submission or a server that ended by itself.
Each table is from one idle virtual machine of 32 AMD EPYC cores, with AVX2 and without GFNI. Its rows are in the order of the runs. Each commit was played and judged by its own drill.

## The choice of runs

We wanted `full` on two commits in turn, three times each. The machine was ours for an hour at a time, and we guessed 10 minutes a run. It took 9.5, so six would have fitted with about two minutes to spare.
We compared the commits on `thirty`, and played `full` on the newest alone. **So nothing here shows a gain on `full` against an older commit.**
`cover`, `ambush`, `flood` and whole tables were not played.

## `full` at eae0279

| run | server: CPU (s) | peak (MB) | in (MB) | client: up / down (B) | CPU (ms) | co-signed p50: well / faulty (s) | slowest (s) | receipt p99: well / faulty (s) | wait p50 / p99 (s) |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 15.95 | 828 | 94.9 | 1,198 / 1,022 | 2.06 | 1.99 / 2.95 | 3.27 | 1.76 / 8.06 | 34.9 / 132.3 |
| 2 | 17.25 | 840 | 93.8 | 1,199 / 1,025 | 2.22 | 2.03 / 3.09 | 3.32 | 1.97 / 7.99 | 35.1 / 132.5 |
| 3 | 16.40 | 828 | 93.7 | 1,150 / 986 | 2.12 | 2.02 / 2.62 | 3.30 | 1.88 / 8.01 | 34.8 / 125.5 |

In run 2 a swarm's timers ran 1.7 s late, against 0.5 and 0.3 s in the others. These are the rounds with faults, in runs 1 / 2 / 3:

| round | faulty servers | the busiest server's CPU (s) | deadline to close (s) | close to co-signed (s) |
| --- | --- | --- | --- | --- |
| 9 | 1 | 11.8 / 13.1 / 12.9 | 8.2 / 8.2 / 1.5 | 3.02 / 3.09 / 2.62 |
| 10 | 2 | 24.4 / 28.1 / 26.7 | 8.2 / 8.2 / 1.3 | 2.95 / 3.29 / 3.30 |
| 11 | 2 | 25.4 / 27.9 / 25.3 | 8.1 / 8.3 / 1.3 | 3.27 / 3.32 / 3.21 |
| 12 | 2 | 27.5 / 28.8 / 26.9 | 1.3 / 1.2 / 1.4 | 2.13 / 2.17 / 1.96 |
| 13 | 1 | 16.7 / 18.5 / 16.7 | 8.0 / 8.3 / 8.2 | 2.28 / 2.35 / 2.29 |
| the other eleven | 0 | 9.4 to 13.5 | 0.0 to 1.3 | 1.95 to 2.16 |

- **The busiest server's CPU doubles beside the faults.** The report counts the liar too, and we kept no figures for each server. So we do not know what an honest one paid.
- **Faults can delay the close by 7 s,** which the time from the close does not show. We took the deadlines to be whole periods from the run's start.

## `thirty`: e9bcffa against a67ba62

| commit | server: CPU (s) | of which the audit | peak (MB) | client: up / down (B) | CPU (ms) | co-signed p50 / slowest (s) | receipt p99 (s) | wait p50 / p99 (s) |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| e9bcffa | 6.55 | 0.69 | 1,031 | 825 / 815 | 1.72 | 2.65 / 3.28 | 1.96 | 42.9 / 134.5 |
| a67ba62 | 6.61 | 0.58 | 664 | 812 / 754 | 1.86 | 2.01 / 2.11 | 1.78 | 42.4 / 132.9 |
| e9bcffa | 6.28 | 0.70 | 1,101 | 818 / 808 | 1.66 | 2.14 / 2.56 | 1.69 | 42.6 / 132.9 |
| a67ba62 | 6.66 | 0.55 | 686 | 812 / 754 | 1.81 | 2.01 / 2.17 | 1.72 | 42.2 / 133.0 |
| e9bcffa | 7.01 | 0.72 | 1,082 | 817 / 807 | 1.91 | 2.15 / 2.56 | 1.70 | 42.7 / 133.2 |
| a67ba62 | 6.57 | 0.52 | 675 | 805 / 748 | 1.76 | 2.02 / 2.18 | 1.74 | 42.2 / 132.6 |

Memory fell by 38%, the time to co-sign by 0.14 s, and a client's bytes by 4%. **Neither a server's CPU nor a client's fell:** both medians are a little higher, inside the older commit's range.
The host was busy in the first two runs. Their cores waited 771 and 289 s for it in all, and at most 70 s in the others.

## `bench`: the baseline against 1c46499

| commit | server: CPU (s) | peak (MB) | in (MB) | client: up / down (B) | CPU (ms) | co-signed p50 / slowest (s) | receipt p50 / p99 (s) | wait p50 / p99 (s) |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 22d7d86 | 14.72 | 2,316 | 1,162 | 288,400 / 92,510 | 13.82 | 0.17 / 0.25 | 0.26 / 0.59 | 19.3 / 57.6 |
| 1c46499 | 3.56 | 321 | 22.0 | 811 / 742 | 1.66 | 0.22 / 0.26 | 0.39 / 0.55 | 20.8 / 75.9 |
| 22d7d86 | 14.75 | 7,924 | 1,158 | 288,600 / 89,710 | 13.79 | 0.17 / 0.27 | 0.27 / 0.76 | 19.6 / 60.4 |
| 1c46499 | 3.42 | 362 | 21.9 | 808 / 745 | 1.58 | 0.23 / 0.26 | 0.39 / 0.55 | 20.8 / 75.9 |
| 22d7d86 | 14.59 | 2,334 | 1,156 | 288,500 / 89,970 | 13.67 | 0.18 / 0.25 | 0.28 / 0.95 | 19.3 / 56.4 |
| 1c46499 | 3.68 | 364 | 22.0 | 808 / 746 | 1.64 | 0.23 / 0.27 | 0.39 / 0.55 | 20.8 / 75.8 |

**The waits, the median receipt and the median time to co-sign are worse than the baseline's.** The slowest waits are about one period longer.
That is probably because [a retry now skips a round](bugs/bug-14-retry-round.md), but we did not measure that change by itself.

## An earlier comparison: cd2b45a against 4dac3b5

This was `thirty`, on the same kind of machine, in turn and three times each. Every promise held. These are the medians, and the ranges.

| each round | cd2b45a | 4dac3b5 | target |
| --- | --- | --- | --- |
| a client: up | 15.4 KB (12.8–15.4) | 0.8 KB (0.8–0.8) | |
| down | 2.3 KB (2.0–2.3) | 0.8 KB (0.8–0.8) | |
| CPU | 3.0 ms (2.8–3.3) | 1.8 ms (1.7–1.8) | |
| the busiest server: CPU | 45.0 s (42.4–46.4) | 6.8 s (6.6–6.8) | a third of cd2b45a's |
| bytes in | 399 MB (368–403) | 56 MB (55–56) | |
| bytes written | 281 MB (280–288) | 26 MB (26–26) | |
| peak memory | 3.1 GB (3.0–3.1) | 1.1 GB (1.0–1.1) | |
| close to co-signed, p50 | 12.1 s (12.1–12.2) | 2.15 s (2.15–2.17) | 3 s |
| last byte to five receipts, p99 | 14.4 s (10.3–15.3) | 1.7 s (1.7–2.0) | |
| a post's wait, p50 / p99 | 62 / 152 s | 43 / 133 s | |

## Later runs: `city`, `cover`, `ambush` and `flood`

The first three ran on 32 AMD EPYC cores without GFNI, with `--enrolled`, and two commits took turns. To fit six runs into an hour, `drain` was cut to 1, or 2 for `cover`, and `ambush` had 12 of its 14 periods.
**So none of these runs is a pass.** A cut drain breaks `exactly_once` and `no_early_word` even with 300 clients and no fault, since clients outlive the readers.

**`city` failed,** in one run of each commit, with profiles on. Both were stopped after 550 s, and gave no costs. They used 27 and 29 cores on average, and the swarms ran 15 and 18 s late. So we cannot tell the servers' share of the fault from the clients'.

| commit | all 200,020, before any fault: co-signed (s) | clients in each period, of about 178,000 |
| --- | --- | --- |
| bfa8264 | 2.99, 3.09 | 179,380; 174,109; 166,562 |
| 8cb1132 | 2.80, 3.04 | 179,388; 174,588; 168,029; 169,865; 129,884, **aborted**; 123,675 |

`cover` had six of the cores, while `ambush` had the rest. No round of it aborted, and nobody missed one. Each run broke only those two rules, three times each.

| commit | server: CPU (s) | peak (MB) | in (MB) | client: up / down (B) | CPU (ms) | co-signed p50 (s) |
| --- | --- | --- | --- | --- | --- | --- |
| bfa8264 | 4.46 | 321 | 24 | 715 / 565 | 1.15 | 2.05 |
| a866749 | 4.35 | 306 | 23 | 713 / 563 | 1.10 | 2.07 |
| bfa8264 | 4.75 | 320 | 24 | 716 / 565 | 1.25 | 2.26 |
| a866749 | 4.22 | 291 | 23 | 715 / 564 | 1.09 | 2.05 |
| bfa8264 | 4.20 | 323 | 23 | 715 / 564 | 1.08 | 2.05 |
| a866749 | 4.17 | 343 | 23 | 713 / 562 | 1.06 | 2.06 |

`ambush` published every round with 44,906 to 45,080 clients, in all six runs. The first two of bfa8264 ran out of time before their reports. These are the others:

| commit | server: CPU (s) | peak (MB) | client: up / down (B) | co-signed p50 / p99 (s) | receipt p99 (s) | also broken |
| --- | --- | --- | --- | --- | --- | --- |
| a866749 | 25.6 | 835 | 1,539 / 1,342 | 3.89 / 6.43 | 15.9 | `patient_retry`, `never_silent`, **`no_starvation`, `nobody_shut_out`** |
| a866749 | 24.6 | 841 | 1,372 / 1,186 | 3.66 / 3.95 | 13.3 | `patient_retry` |
| bfa8264 | 24.6 | 823 | 1,381 / 1,186 | 3.88 / 4.10 | 13.3 | `patient_retry` |
| a866749 | 24.2 | 823 | 1,378 / 1,187 | 3.91 / 4.17 | 13.3 | `patient_retry`, `never_silent` |

In the first, **44 submissions missed a round beside two censors.** The host was busy, and a swarm ran 4.2 s late, but we have not shown that to be the cause.
The three cases of `never_silent` that we read name a round after the run's end. We read none of `patient_retry`. The cut drain probably explains both, and only a whole run can show it.

`flood` passed whole, once, at bfa8264 on 22 Zen 5 cores with GFNI. Its two rounds of 45,000 posts took 10.2 and 10.7 s. The busiest server used 21.3 s of CPU a round, and sent up to 0.83 GB in a period. It peaked at 1.9 GB, and at 2.0 in the drain.

## How a client beside two censors misses a round

**One delay of 4.2 s left nobody out, and nor did two. Four in one round left out thousands.** So repeated delays could explain `ambush`'s 44, but we have not shown that they did. A report gives only a swarm's longest delay.

A client first uploads 15 to 22.5 s before the deadline, and gives each server two sevenths of that time. A censor takes the upload, and keeps silent for its whole turn.
One victim in 21 has both censors first in its order, which is about 214 clients in `ambush`. Their first honest turn begins 6.4 to 9.6 s before the deadline.
Each turn is timed from its own start, so delays add up. The checker excuses a late client only if it sent nothing, and these have sent to a censor.

Six whole runs of `ambush` did not fit into our hour. We played [`margin`](../drill/workloads/benchmarks/margin.json), which has the same crowd and hostile servers, eight censored rounds, fewer posts, no attacking clients, and an uncut drain.
It ran at 9bbd09f on 32 AMD EPYC cores without GFNI. Three runs were left alone. In turn with them, three had all clients frozen for 4.2 s at set times:

    drill/benchmarks/freeze.py lanternwall-drill drill/workloads/benchmarks/margin.json out \
        4:20 5:15 6:11 7:8 8:17 8:9.5 10:19 10:14.3 10:9.6 10:4.9

| frozen from, in seconds before the deadline | clients without receipts, in each run | receipt p99 (s) |
| --- | --- | --- |
| never, in the whole run | 0, 0, 0 | 13.2 to 14.0 |
| 20 | 0, 0, 0 | 13.5 to 13.8 |
| 15 | 0, 0, 0 | 15.7 to 15.8 |
| 11 | 0, 0, 0 | 15.9 to 16.1 |
| 8 | 0, 0, 0 | 16.8 to 17.0 |
| 17 and 9.5 | 0, 0, 0 | 17.2 to 17.4 |
| 19, 14.3, 9.6 and 4.9 | **4,752, 2,800, 3,204** | 22.2 to 23.2 |

The runs that were left alone kept every promise. The busiest server used 31.6, 31.1 and 30.7 s of CPU a round, and peaked at 844, 828 and 812 MB. The median round was co-signed in 3.89, 3.84 and 3.78 s.

The frozen runs failed `no_starvation` and `nobody_shut_out`, as that `ambush` did. Their last round left out 4,741, 2,316 and 2,653 clients that the checker did not excuse.
We did not freeze the servers, or the clients across the deadline. A busy host can do both.

No run broke `patient_retry` or `never_silent`. Both rules fail for a post in a round that no reader saw. A cut drain makes such posts, because clients go on for a while after the readers have stopped.

## Whole runs of `cover`, and of `bench` with whole tables

Both workloads were unchanged. They ran side by side on 32 AMD EPYC cores without GFNI: `cover` on 10, and `bench` on 22. The commits took turns.
In all twelve runs every promise held, no round aborted, and nobody missed a round.

| `cover` | server: CPU (s) | peak (MB) | in (MB) | client: up / down (KB) | CPU (ms) | co-signed p50 / slowest (s) | receipt p50 / p99 (s) | wait p50 / p99 (s) |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| cd2b45a | 9.7 | 648 | 61 | 4.3 / 2.0 | 2.1 | 4.74 / 5.34 | 0.83 / 1.05 | 46.3 / 77.0 |
| aaedf3b | 4.2 | 336 | 23 | 0.7 / 0.6 | 1.1 | 1.97 / 2.03 | 1.47 / 1.74 | 40.8 / 73.3 |
| cd2b45a | 10.0 | 645 | 61 | 4.3 / 2.0 | 2.2 | 4.75 / 5.30 | 0.85 / 1.10 | 46.4 / 77.3 |
| aaedf3b | 4.3 | 322 | 23 | 0.7 / 0.6 | 1.1 | 1.97 / 2.03 | 1.47 / 1.71 | 40.7 / 73.6 |
| cd2b45a | 10.2 | 630 | 61 | 4.3 / 2.0 | 2.2 | 4.88 / 5.19 | 0.85 / 1.25 | 46.4 / 77.5 |
| aaedf3b | 4.3 | 318 | 23 | 0.7 / 0.6 | 1.1 | 1.99 / 2.04 | 1.47 / 1.81 | 40.7 / 73.3 |

| `bench`, whole | server: CPU (s) | peak (MB) | in (MB) | client: up / down (KB) | CPU (ms) | co-signed p50 / slowest (s) | receipt p50 / p99 (s) | wait p50 / p99 (s) |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| cd2b45a | 11.5 | 1,756 | 1,225 | 297.5 / 1.8 | 5.7 | 0.34 / 0.40 | 0.81 / 2.84 | 23.3 / 79.3 |
| aaedf3b | 10.6 | 2,116 | 1,103 | 253.7 / 0.8 | 4.9 | 0.30 / 0.36 | 1.25 / 3.37 | 23.2 / 79.1 |
| cd2b45a | 12.0 | 1,871 | 1,223 | 297.6 / 1.8 | 6.0 | 0.34 / 0.43 | 0.83 / 2.69 | 23.3 / 79.2 |
| aaedf3b | 11.5 | 2,334 | 1,122 | 264.7 / 0.9 | 5.6 | 0.32 / 0.42 | 1.20 / 3.06 | 23.3 / 79.2 |
| cd2b45a | 11.2 | 1,846 | 1,211 | 295.2 / 1.8 | 5.7 | 0.34 / 0.40 | 0.79 / 3.16 | 23.3 / 79.3 |
| aaedf3b | 10.8 | 2,188 | 1,107 | 256.8 / 0.8 | 5.1 | 0.29 / 0.41 | 1.13 / 2.49 | 23.2 / 79.2 |

**The median receipt is 0.4 to 0.6 s slower than at cd2b45a, and whole tables take 19% more memory.** We profiled neither.

## The arithmetic, with nothing else running

`go test ./internal/factored/tally -bench Server -cpu 1` at b4dd821, by turns with `GODEBUG=cpu.avx512f=off`, on a Zen 5 virtual machine at a load of 1 at most. The steps are added up [as before](narrow-claims.md#measured).

| µs a client, in three runs | GFNI | AVX2 | target |
| --- | --- | --- | --- |
| one sheet is enough | 10.7, 12.8, 13.2 | 19.9, 12.4, 18.4 | 20 / 40 |
| all 50,000 post | 99, 154, 132 | 469, 433, 214 | 150 / 400 |

**The flood's median with AVX2 misses its target.** Runs still differed twofold, perhaps because the host has other tenants.

## `ambush`, whole

At 317a791, with `--enrolled`, on 32 idle Zen 5 cores with GFNI, every promise held. It ran once. Its 19 rounds published 12,600 posts, none aborted, and no submission missed its round.
Rounds were co-signed in 3.54 s at the median, and 3.81 s at worst. A client sent 1.4 KB, got 1.2 KB, and used 2.2 ms. The busiest server used 27.9 s of CPU a round, and peaked at 815 MB.
**GFNI did not lower that CPU:** the shortened runs without it took 24 to 26 s, on another machine. The audit was only 0.78 s of it. We did not profile the rest.

An attempt at aaedf3b, which enrolled its clients on 16 cores that other work also filled, never finished warming up. It published five rounds of 27,000 to 37,000 clients, and aborted the rest until we stopped it.
