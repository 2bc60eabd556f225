# Two kinds of table, and why factored is the default

**The result.** Factored tables cost a client a sixtieth of the bytes, and a server two fifths of the CPU. They also carry bursts and lying
servers that whole tables do not. So they are the default. Whole tables stay, because they rest on an older and plainer argument.

**The problem.** A client sent the whole table, 290 KB a round. Every failure under load had come from a full link, and three sets of
rules about full links had not cured that ([late-or-missing.md](late-or-missing.md)).

## Side by side

`full`, with 50,000 clients. The first two columns are from the same machines.

| | whole, 793895f | factored, 7b9495b | factored with [the ratchet](ratchet.md), f96ac40, on 4 cores |
| --- | ---: | ---: | ---: |
| a client: up | 292 KB | 7.2 KB | 4.7 KB |
| a client: down | 5.4 KB | 3.1 KB | 3.1 KB |
| a client: CPU | 8.0 ms | 3.0 ms | 2.6 ms |
| the busiest server: CPU | 55.7 s | 22.8 s | 20.0 s |
| of which the audit | **0.8 s** | 2.7 s | 2.7 s |
| bytes in | 5.9 GB | 0.25 GB | 0.23 GB |
| peak memory | 10.5 GB | 2.4 GB | 2.4 GB |
| close to co-signed, slowest: all well / two faulty | **1.9 / 1.9 s** | 1.9 / 3.5 s | 2.5 / 4.4 s |
| receipts, p99: all well / two faulty | 12.6 / 13.4 s | 1.0 / 1.3 s | 1.1 / 2.7 s |
| a post's wait, p50 / p99 | 33 / 123 s | 33 / 93 s | 34 / 94 s |

| | whole | factored |
| --- | --- | --- |
| a burst | 1,400 posts fit. More abort the round, and then posts take turns | 6,144 fit. A wider table costs a client almost nothing |
| colluders who jam cells | can delay others, and are never found | cannot, since a coin after the close places every post |
| what hides a post | a pad that rests on a lattice problem, with our own parameters | shares, and the hashes and ciphers that make them |
| what liars can do after the close | nothing: their shares are corrected | send false points, which costs further checks |
| a third fault beside two liars | costs time | can [halt the bulletin for good](../docs/threat-model.md#only-with-factored-tables) |

**What factored tables make worse.** The work moves to after the close, so a liar costs a round 1.6 s more. They also take more trips between
servers. With a real 150 ms and 500 Mbit/s, rounds took 4.2 s and 7.1 s, against 1.9 and 3.5 with the drill's relay. We suspect that TCP
opens its window afresh for each large message, and have not tested that.

## The server's CPU, a target that we missed

The aim was a quarter of whole tables' CPU. The first run at full size cost 32.5 s, or 0.58. The profile showed that the arithmetic was a
small part. Most went on handling 50,000 small messages: system calls, waking threads, signatures and garbage. We tried three things together.

1. **No signature check on a known chain.** The sealing chain already authenticates the header.
2. **Fewer writes.** Forwards to a peer are gathered before they are written.
3. **Less garbage,** and a collector that runs less often.

That gave 22.8 s, or 0.41. We did not measure the three apart. The collector's setting doubled the memory, from 1.2 to 2.4 GB. What is left is flat.
Bitmaps for holdings were the next idea, and [lost](holdings.md).

**A wrong guess.** We expected cost to follow bytes. Bytes fell to a twenty-fourth, and CPU only to two fifths. It follows the number of messages.

## Overload

Some runs collapsed, and did not recover. One had 10,000 clients and all seven servers on one 8-core machine. The other had 50,000 clients at a
period of 6 s, with the clients' machines at 97% of their CPU. A client that waits too long turns to another server, and each handshake costs
more than the submission did. We paced enrolments, which had done the same to the log. Handshakes are not paced, and should be.

**The round in which keys change sets it off.** We found this last, by running the README's tests on two cores. `smoke` collapsed in round 12, when
[all seven keys change at once](ratchet.md#the-round-in-which-the-keys-change). So did `surge` and `quiet` on an overbooked 32 cores. We had kept the ratchet on the strength of one
run at full size, which had CPU to spare. An earlier small run had aborted in that very round, and we blamed its machine.

On two cores most of the CPU went to the log, which makes blocks as fast as it can when servers have no delay between them. We tried three pauses between blocks.
Each run had a two-core machine of its own, and half had a busy loop beside them. Both kinds of table were played.

| pause | runs of `smoke` that passed |
| --- | --- |
| 10 ms, the default | 4 of 9 |
| 80 ms | 5 of 9 |
| 160 ms | 7 of 8 |

So the drill sets `slow_log` on fewer than four cores, and `go test` plays it after the other tests. That buys room, and does not mend the collapse:
with it, 11 runs of 11 passed on idle machines, but 4 of 7 beside a busy loop failed, each in round 12.
The next things to try are a limit on handshakes, and clients that deal their next roots ahead of time, spread over the ten rounds.
