# The baseline

**Later versions are measured against commit 22d7d86,** by playing `bench` on both in turn, three times each, on an idle machine.
With factored tables, at 4e1ca2a, a client sends and receives 4.9 KB a round, against the baseline's 381 KB. A server needs half the CPU and a quarter of the memory.

Two things got worse. A round takes 0.45 s longer to co-sign, and 0.1 s more since [the budgets and confirmed rounds](budgets.md#what-it-costs-an-honest-federation). With whole tables, the slowest 1% of waits rose from 56 s to 79 s.

- [The first run that passed](#the-first-run-that-passed)
- [The fair comparison: 22d7d86 against 7faf25c](#the-fair-comparison-22d7d86-against-7faf25c)
- [Again: 22d7d86 against 7a43b5f](#again-22d7d86-against-7a43b5f)
- [Once more: 22d7d86 against 6530046](#once-more-22d7d86-against-6530046)
- [With factored tables: 22d7d86 against 4e1ca2a](#with-factored-tables-22d7d86-against-4e1ca2a)

## The first run that passed

Commit 22d7d86 is the first on which `workloads/bench.json` was run, and the first at
which it passed. The commits between the drill's arrival (0acb9c7) and it were not tried; at least one does not build.

    git worktree add /tmp/baseline 22d7d86 && cd /tmp/baseline
    go run ./cmd/lanternwall drill workloads/bench.json --out /tmp/bench

10,000 clients, a table for 1,000, a period of 15 s, 10% dropouts, one bad table. Seven servers and two swarms shared one
machine of 32 cores (SHA-256 at 1.46 GB/s), with no delay between them.

| | 22d7d86 | df49b8d, 25 minutes later |
| --- | --- | --- |
| violations; aborted rounds | 0; 0 | 0; 0 |
| post to published: p50 / p99 / max | 19.4 / 59.6 / 127.4 s | 19.7 / 51.1 / 93.2 s |
| close to co-signed: p50 / max | 0.17 / 0.35 s | 0.21 / 0.36 s |
| last byte to receipt: p50 / p99 / max | 0.40 / 3.80 / 10.0 s | 0.23 / 1.51 / 5.4 s |
| submissions that missed their round, of about 80,000 and 72,000 | 329 | 0 |
| busiest server, a round: CPU, of which the audit | 9.8 s, 0.13 s | 9.6 s, 0.14 s |
| busiest server, a round: in / out / written to disk | 1,169 / 925 / 34 MB | 1,153 / 918 / 34 MB |
| busiest server: peak memory | 2,259 MB | 1,662 MB |
| a client, a round: up / down / CPU | 290.8 KB / 93.6 KB / 10.2 ms | 283.3 KB / 92.0 KB / 7.0 ms |

Each column is one run, and the machine was not quiet: during the baseline it was about 80% busy, more than half of that
with other work. The bytes and the counts can be trusted. CPU is inflated by the sharing, the receipts' tail and the 329 misses
are mostly the swarms waiting for a core, and the two columns are not a fair comparison. For that, alternate the two commits
on a machine that does nothing else.

The longest waits come from the workload: its busiest writers have several posts queued and send one a round, and one
client in ten drops out of each round.

### It failed twice before it passed

The same program had two earlier runs, with the machine's load average above 200.

| run | what the checker said | missed submissions | server's peak memory |
| --- | --- | --- | --- |
| 1 | one round aborted with 4,923 participants, under `min_crowd`; 69 clients were out four rounds in a row | 21,266 | 2,384 MB |
| 2 | 2 clients were out four rounds in a row | 10,771 | 5,174 MB |

Nothing was changed for the third but the other load. In the first, the rounds admitted 94% or more of the uploads that the
swarms finished, and every round of both finalized within 2 s of its close: the clients had not been given the CPU to send.
[The drill met that more than once](testing.md#what-it-found-and-where-it-was-wrong). No post was lost or doubled in either. The 5 GB of the second run is real, though, and was not looked
into: a server's memory depends on how busy its machine is.

## The fair comparison: 22d7d86 against 7faf25c

An otherwise idle virtual machine of 32 cores (AMD EPYC, on a shared host) ran the two commits alternately, three times each,
the baseline first, with no warm-up run. Each was built and judged by its own drill; the workload is the same file in both.

    go build -o lw ./cmd/lanternwall
    ulimit -n 20000 && ./lw drill workloads/bench.json --out "$(mktemp -d)"

These six are all the runs made. Each exited 0, with no aborted round and no missed submission. A server's figure is that of
the server with the most. The last column says where the median of 7faf25c lies against the baseline's three runs.

| | 22d7d86: runs 1 / 3 / 5 | median | 7faf25c: runs 2 / 4 / 6 | median | change | against the baseline's range |
| --- | --- | --- | --- | --- | --- | --- |
| violations | 0 / 0 / 0 | 0 | 0 / 0 / 0 | 0 | none | inside |
| post to published, p50 (s) | 19.42 / 19.54 / 19.46 | 19.46 | 19.68 / 19.63 / 19.73 | 19.68 | +1.1% | **above: worse** |
| post to published, p99 (s) | 55.2 / 56.5 / 57.8 | 56.5 | 51.2 / 51.0 / 51.1 | 51.1 | -9.6% | below |
| post to published, max (s) | 127.9 / 93.2 / 105.9 | 105.9 | 93.4 / 93.3 / 93.3 | 93.3 | -11.9% | inside |
| close to co-signed, p50 (ms) | 177 / 185 / 180 | 180 | 195 / 193 / 181 | 193 | +7.2% | **above: worse** |
| close to co-signed, p99 = max (ms) | 279 / 234 / 349 | 279 | 223 / 274 / 230 | 230 | -17.6% | below |
| last byte to receipt, p50 (ms) | 278 / 281 / 269 | 278 | 207 / 207 / 208 | 207 | -25.5% | below |
| last byte to receipt, p99 (ms) | 725 / 746 / 654 | 725 | 288 / 287 / 286 | 287 | -60.4% | below |
| last byte to receipt, max (ms) | 2,132 / 2,725 / 1,199 | 2,132 | 324 / 440 / 440 | 440 | -79.4% | below |
| server: CPU a round (s) | 15.19 / 14.95 / 14.49 | 14.95 | 12.62 / 12.39 / 13.38 | 12.62 | -15.5% | below |
| server: audit CPU a round (ms) | 155 / 149 / 196 | 155 | 142 / 162 / 171 | 162 | +4.5% | inside |
| server: peak memory (MB) | 5,672 / 2,349 / 5,808 | 5,672 | 1,677 / 1,694 / 1,632 | 1,677 | -70.4% | below |
| server: in a round (MB) | 1,164 / 1,162 / 1,166 | 1,164 | 1,152 / 1,155 / 1,153 | 1,153 | -0.9% | below |
| server: out a round (MB) | 901 / 908 / 912 | 908 | 909 / 925 / 920 | 920 | +1.3% | **above: worse** |
| client: up a round (KB) | 288.5 / 288.6 / 288.4 | 288.5 | 282.4 / 282.4 / 282.9 | 282.4 | -2.1% | below |
| client: down a round (KB) | 92.4 / 93.2 / 92.2 | 92.4 | 95.2 / 94.9 / 95.2 | 95.2 | +3.1% | **above: worse** |
| client: CPU a round (ms) | 13.7 / 14.0 / 13.8 | 13.8 | 6.9 / 6.8 / 7.0 | 6.9 | -49.6% | below |
| SHA-256 (GB/s) | 1.607 / 1.607 / 1.607 | 1.607 | 1.607 / 1.608 / 1.607 | 1.607 | none | inside |
| rounds in the run | 9 / 9 / 10 | 9 | 8 / 8 / 8 | 8 | -11.1% | below |

**Better**, with no overlap between the two commits' runs: a server's CPU (the figure chosen before the runs), its memory and
its bytes in, the slowest 1% of waits, the receipts, and a client's upload. A client's CPU halved, but that figure is the
swarms' whole CPU, the drill's own work included, so it does not show that a real client's did.

**Worse**, and outside the baseline's range: a client's download (2.8 KB more, so up and down together fell by only 0.8%), the
median wait (0.2 s), the median time to co-sign (13 ms) and a server's bytes out (12 MB). In the last two the commits' runs
overlap. The causes were not looked into. Three runs each make a rough range, so small differences are weak evidence.

These runs fail to bear out two explanations given above:

- "CPU is inflated by the sharing." The baseline's busiest server used 14.5 to 15.2 s a round here, against 9.8 s on the busy
  machine. We do not know why. Compare CPU figures only within one table.
- "A server's memory depends on how busy its machine is." The baseline reached 5.7 and 5.8 GB in two of its three runs with no
  other work on the machine, so other work is not needed to cause it. 7faf25c stayed under 1.7 GB in all three.

## Again: 22d7d86 against 7a43b5f

The same kind of machine and the same command, alternately, three times each. These six are all the runs made. None had a violation, an aborted round or a missed submission.

| | 22d7d86 | 7a43b5f | change of the median |
| --- | --- | --- | --- |
| post to published, p50 (s) | 19.43 / 19.51 / 19.50 | 19.98 / 19.92 / 19.80 | **+2.1%** |
| post to published, p99 (s) | 58.4 / 57.7 / 58.3 | 51.4 / 51.4 / 51.1 | -12% |
| close to co-signed, p50 (ms) | 176 / 176 / 175 | 190 / 200 / 193 | **+10%** |
| close to co-signed, max (ms) | 262 / 316 / 303 | 235 / 243 / 221 | -22% |
| last byte to receipt, p99 (ms) | 539 / 619 / 516 | 293 / 286 / 286 | -47% |
| server: CPU a round (s) | 14.7 / 15.3 / 14.3 | 12.7 / 12.4 / 12.7 | -14% |
| server: peak memory (MB) | 2,343 / 7,580 / 2,270 | 1,656 / 1,706 / 1,680 | -28% |
| server: out a round (MB) | 930 / 913 / 918 | 842 / 847 / 854 | -8% |
| client: up a round (KB) | 288.4 / 288.4 / 288.3 | 282.7 / 282.4 / 282.4 | -2% |
| client: down a round (KB) | 91.7 / 93.1 / 89.8 | 49.4 / 47.7 / 47.7 | -48% |
| client: CPU a round (ms) | 14.0 / 14.0 / 13.6 | 7.9 / 7.9 / 7.8 | -44% |

The download is where compression shows, and it is also why a client's CPU is 0.9 ms above that of 7faf25c. The median wait is worse again, by 0.4 s, and we still have not found why.

## Once more: 22d7d86 against 6530046

As before, and these six are all the runs made. None had a violation, an aborted round or a missed submission. The host was busy in the first three runs, of which one was of 6530046.

| | 22d7d86 | 6530046 | change of the median |
| --- | --- | --- | --- |
| post to published, p50 (s) | 19.71 / 19.62 / 19.52 | 20.00 / 19.80 / 19.88 | **+1.3%** |
| from the post until a reader has its round, p50 (s) | 19.28 / 19.24 / 19.18 | 19.16 / 19.13 / 19.15 | -0.5% |
| from then until its sender has, p50 (s) | 0.40 / 0.41 / 0.35 | 0.73 / 0.63 / 0.70 | **+0.3 s** |
| post to published, p99 (s) | 56.3 / 56.8 / 54.5 | 51.6 / 51.0 / 51.6 | -8% |
| close to co-signed, p50 (ms) | 188 / 195 / 185 | 205 / 188 / 189 | +1% |
| last byte to receipt, p99 (ms) | 1,826 / 2,214 / 634 | 641 / 289 / 286 | -84% |
| server: CPU a round (s) | 15.7 / 16.2 / 14.6 | 13.1 / 12.1 / 12.1 | -23% |
| server: peak memory (MB) | 2,372 / 2,360 / 7,837 | 1,642 / 1,740 / 1,668 | -30% |
| client: up a round (KB) | 289.3 / 289.7 / 288.4 | 282.4 / 282.4 / 282.4 | -2% |
| client: down a round (KB) | 94.1 / 94.6 / 93.4 | 47.2 / 48.4 / 50.4 | -49% |
| client: CPU a round (ms) | 13.9 / 14.8 / 13.5 | 7.9 / 7.6 / 7.8 | -44% |

This time we split the median wait. Rounds come out no later; all of the loss is in getting a round to 10,000 clients at once. Inflating it costs each 0.9 ms, which is 0.3 s when
they share 32 cores, so it is probably the drill's doing and no real client would see it.

Later changes to whole tables [may cost 3% more CPU](full-links.md#the-link-was-full-of-copies).

## With factored tables: 22d7d86 against 4e1ca2a

The same kind of idle machine ran the two commits alternately, the baseline first, with no warm-up run. The workload is the same file in both. The baseline has whole tables, and 4e1ca2a
has factored ones. These six are all the runs made. None had a violation, an aborted round or a missed submission.

    ulimit -n 20000
    # in a checkout of 22d7d86
    go build -o lw ./cmd/lanternwall && ./lw drill workloads/bench.json --out "$(mktemp -d)"
    # in a checkout of 4e1ca2a
    go build -o lw ./cmd/lanternwall-drill && ./lw drill/workloads/standard/bench.json --out "$(mktemp -d)"

The figures are from `report.json` in that folder.

| | 22d7d86 | 4e1ca2a | change of the median |
| --- | --- | --- | --- |
| client: up a round (KB) | 288.4 / 288.5 / 288.5 | 3.19 / 3.19 / 3.19 | -99% |
| client: down a round (KB) | 92.0 / 88.0 / 93.9 | 1.65 / 1.68 / 1.67 | -98% |
| client: CPU a round (ms) | 13.7 / 13.7 / 13.5 | 2.10 / 2.14 / 2.19 | -84% |
| post to published, p50 (s) | 19.45 / 19.36 / 19.41 | 18.52 / 18.54 / 18.50 | -5% |
| post to published, p99 (s) | 55.8 / 55.6 / 55.2 | 50.7 / 50.7 / 50.8 | -9% |
| post to published, max (s) | 111.7 / 95.8 / 93.2 | 93.4 / 93.6 / 93.6 | -2%, inside the baseline's range |
| close to co-signed, p50 (ms) | 167 / 194 / 172 | 589 / 650 / 618 | **3.6 times as long** |
| close to co-signed, max (ms) | 323 / 329 / 232 | 690 / 701 / 783 | **2.2 times as long** |
| last byte to receipt, p99 (ms) | 536 / 1,456 / 668 | 244 / 246 / 241 | -63% |
| server: CPU a round (s) | 14.76 / 15.13 / 14.74 | 6.79 / 6.88 / 7.06 | -53% |
| server: of which the audit (s) | 0.19 / 0.19 / 0.15 | 1.59 / 1.63 / 1.69 | **8.5 times as much** |
| server: peak memory (MB) | 2,367 / 2,336 / 2,341 | 630 / 564 / 608 | -74% |
| server: in a round (MB) | 1,160 / 1,163 / 1,168 | 46.1 / 46.3 / 46.2 | -96% |
| server: out a round (MB) | 915 / 932 / 914 | 44.7 / 45.5 / 46.0 | -95% |
| server: written to disk a round (MB) | 34.4 / 34.1 / 34.3 | 31.2 / 31.2 / 31.2 | -9% |

The two downloads do not buy the same thing. The baseline's clients fetch every round's posts. Those of 4e1ca2a [do so only if they read](outbox.md#what-a-client-receives), and `bench` has no readers among them.
A client's CPU is still that of the swarms, the drill's own work included.

**With whole tables, waits have become longer than the baseline's.** At 71e74f7 they were 23.1 s at the median and 79.1 s for the slowest 1%, [in a separate comparison](round.md#was-it-slower).
We did not time whole tables at 4e1ca2a.
