# One upload through an entry, or seven parts sent directly?

Each server needs only its fragment of a ciphertext, a third of the whole. A client can upload the whole once, to an entry that cuts and
forwards it, or cut it itself and send seven thirds. The entry saves the client's bytes, and pays with traffic between servers and with a
middleman who may be hostile. At full size that traffic had just brought the system down (see below), so we built the other side.

**The entry stays.** Direct costs a client 2.3 times the bytes and twice the CPU, and makes no wait shorter. It does cut what a server
sends to a ninth. The direct side is commit `4534ecf`; the next commit reverts it.

## What was built

The real client and server, changed. A client keeps one connection, for records and its receipt, which it checks as before. A server has
20,000 files and cannot stay connected to 50,000 clients, so in each round the client dials the other six, sends all seven parts at once,
and hangs up on each server that has its part. If the receipt is late it asks two others. The drill's dropouts stop after the same number
of packets on both sides.

Both sides were measured on top of `df49b8d`, with two counters added to the drill: handshakes, and the time from the first offer. The
commit is that code carried over a later rearrangement of the client, after which only `smoke` was played (it passes). The unit tests that
script an entry were not ported. Its two workloads are `drill/testdata/direct.json` and `direct-hostile.json`.

## All servers well

2,000 clients, capacity 1,000, a period of 15 s, 150 ms between servers, 10% dropouts, 5% of clients at 1,024 kbit/s, 1,000 posts. Six
runs, alternately, on one shared machine with 32 cores and SHA-256 at 1.46 GB/s. Every promise held in all six, and no round aborted.
Costs are for a round; servers' are those of the busiest.

| | entry 1 | entry 2 | entry 3 | direct 1 | direct 2 | direct 3 |
| --- | --- | --- | --- | --- | --- | --- |
| machine busy, with all its other work | 84% | 58% | 54% | 86% | 82% | 85% |
| the clients' timers ran late by up to, s | 0.15 | 0.01 | 0.01 | 0.20 | 0.36 | **6.5** |
| one whole submission, KB | 283 | 283 | 283 | 675 | 675 | 676 |
| client up, mean with dropouts, KB | 282 | 282 | 282 | 648 | 649 | 638 |
| client down, KB | 35 | 35 | 35 | 47 | 47 | 48 |
| client handshakes | 0.25 | 0.24 | 0.23 | 6.2 | 6.3 | 7.3 |
| client CPU, the drill's own included, ms | 6.3 | 8.5 | 8.7 | 13.9 | 16.2 | 15.7 |
| server in, MB | 232 | 235 | 233 | 191 | 191 | 205 |
| server out, MB | 168 | 174 | 167 | 20 | 19 | 39 |
| server CPU, s | 3.3 | 4.3 | 4.5 | 4.6 | 5.4 | 5.3 |
| server peak memory, MB | 394 | 392 | 388 | 397 | 374 | 442 |
| last byte to receipts, p50 / p99, s | 0.86 / 1.23 | 0.79 / 0.98 | 0.79 / 0.99 | 0.91 / 1.58 | 0.98 / 1.86 | 1.25 / 7.26 |
| first byte to receipts, p50 / p99, s | 0.89 / 3.19 | 0.80 / 3.10 | 0.80 / 3.09 | 1.06 / 6.09 | 1.14 / 6.12 | 1.88 / 9.54 |
| post to published, p50 / p99, s | 20.5 / 50.0 | 20.0 / 44.9 | 20.0 / 43.6 | 20.3 / 47.1 | 19.9 / 44.7 | 19.9 / 50.8 |
| submissions that missed their round | 0 | 0 | 0 | 0 | 0 | 70 |

The load average swung between 70 and 280, and was unkind to direct: only the first pair met a like machine, and in direct's third run the
clients were starved of cores, so its times and misses say little about the design. Trust the bytes, and the first byte's p99, which is
the thin uplinks: 283 KB take them 2.2 s and 675 KB take 5.3 s. The differences in server CPU and from the last byte are within this noise.
The waits are set by the period and the dropouts, and do not differ.

Direct's 675 KB are 643 of fragments and 32 of seven headers, seven packets and six handshakes. Resuming TLS sessions could save only part
of the 32. Clients here have no round trip to the servers, which flatters direct: a real one pays for TCP and TLS anew every round.

Direct admitted about 34 more clients a round: dropouts that had already reached five servers. The other servers must then repair
them. Through an entry, an upload that is cut short costs the other six nothing.

## Two hostile servers

500 clients at the real period of 30 s, no dropouts. Servers 2 and 5 `withhold` for two rounds, and then `censor` for two. One run of each,
at the same time on the same six cores. Every promise held, and nobody missed a round on either side.

| | entry | direct |
| --- | --- | --- |
| first byte to receipts, p99, in the round before the faults | 3.2 s | 6.1 s |
| the same while they withhold | 3.8, 3.5 s | 6.1, 6.1 s |
| the same while they censor | 7.2, 7.3 s | 6.3, 6.1 s |
| server out: before; withholding; censoring | 46; 62, 74; 47, 48 MB | 3; 3, 4; 9, 11 MB |
| clients that uploaded again, while they censor | 13 a round | none seen in the bytes |
| post to published, p99, whole run | 57.0 s | 56.1 s |

Direct is the less exposed. A withholder has nothing to forward, so it can force no repairs, whereas hostile entries raised the busiest
server's sending by up to 63%. A censor costs its victim a second upload through an entry, and directly at most a wait for the receipt.
But two uploads (566 KB) are still less than direct costs everyone in every round; only a client that meets both censors in turn pays more
(849 KB). Direct also shows every client's address to all seven servers in every round.

## What the entry costs at full size

With 50,000 clients each server takes in 6.2 GB and sends its peers 4.2 GB a round: 2.2 Gbit/s out, over the 15 s in which clients send.
On a network that carried only 1.75 Gbit/s between servers at 150 ms, the first version collapsed: 18% of packets were lost, the log
stalled, clients uploaded again, and none was admitted. Commit `71999a4` is the answer to the collapse, but the bytes must still be carried.

Direct was not run at that size. Scaling the figures above by 25 gives about 4.8 GB in and 0.5 GB out, and 43,000 handshakes a round at each
server, 2,900 a second. It would very likely have fitted that network.

## The choice

Both keep the promises. Next come a client's bytes: 283 KB against 675, which is 0.8 GB a day against 1.9, and the aim is 300 KB. Sending
to only five servers would still be 459 KB of fragments, and leave no room for a failure. Waits are level. The servers' cost comes last,
and there direct wins on bytes by a wide margin. So seven organisations must buy a few Gbit/s between them, in order that 50,000
people need not pay double. A federation that cannot get such links should look at this commit again.
