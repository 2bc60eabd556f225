# The baseline

Later versions are measured against commit **22d7d86**, the first on which `workloads/bench.json` was run, and the first at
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

## It failed twice before it passed

The same program had two earlier runs, with the machine's load average above 200.

| run | what the checker said | missed submissions | server's peak memory |
| --- | --- | --- | --- |
| 1 | one round aborted with 4,923 participants, under `min_crowd`; 69 clients were out four rounds in a row | 21,266 | 2,384 MB |
| 2 | 2 clients were out four rounds in a row | 10,771 | 5,174 MB |

Nothing was changed for the third but the other load. In the first, the rounds admitted 94% or more of the uploads that the
swarms finished, and every round of both finalized within 2 s of its close: the clients had not been given the CPU to send.
See [drill.md](drill.md). No post was lost or doubled in either. The 5 GB of the second run is real, though, and was not looked
into: a server's memory depends on how busy its machine is.
