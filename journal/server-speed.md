# A server's CPU, memory and links

**Result.** A dealing costs a server about half of what it did, a large share crosses a long link in a fifth of the time, and a round is out 0.3 s sooner.
A server's CPU in a quiet round hardly changed: its largest part is the idle log. Nothing here was run with more than 17,000 clients after the changes.

All times are from one Zen 5 virtual machine that others were using. One benchmark varied by half between runs.

## The profile, and the roofline

This is the mean of six servers in `flood`, over two rounds of 45,000 to 50,000 bare claims, at e9bcffa6. They used 7.8 s of CPU a round. Rows overlap a little.

| | s a round | µs a client | roofline, µs | what it cannot avoid |
| --- | ---: | ---: | ---: | --- |
| what a server also spends when idle | 3.3 | | | |
| clients' connections, with some handshakes | 1.3 | 27 | not worked out | |
| collecting garbage, mostly those connections' stacks | 0.6 | 13 | | |
| the audit and the sheet | 0.41 | 8.7 | 2.5 | [the kernels' limits](narrow-kernels.md#rooflines) |
| seeds, keys and receipts | 0.39 | 8.3 | 1.8 | 73 blocks of SHA-256, two at a time |
| sending, receiving and verifying shares | 0.32 | 6.7 | about 1 | 2 KB through TLS and the kernel |
| fetching, checking and saving batches | 0.33 | 7.0 | about 2 | 34 blocks, and 0.7 KB through TLS and to disk |
| stepping roots, and attendance | 0.15 | 3.2 | 0.7 | 21 blocks, and a sort |

A dealing cost 350 µs in that run. When a tenth of the crowd deals in each round, that is more than the last five rows together.

## What each change gained by itself

| change | before | after | method |
| --- | --- | --- | --- |
| a dealing's signature, by curve25519-voi | 84, 77, 52 µs | 54, 48, 30 | `BenchmarkServer` in `submission/fast`, by turns |
| its packet and ends, with ML-KEM and X25519 by CIRCL | 223, 209, 146 µs | 119, 112, 82 | the same; both have the next row |
| its 15 chains, in the lanes of AVX-512 | 65, 49, 67 µs | 28, 38, 38 | `BenchmarkServer/ends` in `submission`, by turns |
| a client's 15 keys, two at a time | 2.7, 2.7, 2.7 µs | 1.8, 1.2, 1.6 | `BenchmarkServer/keys` in `tally`, by turns |
| the attendance of 500,000, without allocations | 0.61, 0.70, 0.81 s | 0.54, 0.52, 0.56 | `BenchmarkNewList`, by turns |
| 80 MB at a round trip of 150 ms, on eight connections | 1.60, 1.53, 1.52 s | 0.32, 0.33, 0.32 | one call through the drill's relay, by turns |
| votes gather before a block: close to co-signed | 2.31 s | 1.98 | 20 clients at 150 ms; the median of one drill each |

Both libraries were in the server already, for CometBFT. A source's program has neither. The chains' limit is about 18 µs, at 500 cycles a step.

These were not timed alone. [Bug 670](bugs/bug-670-late-widening.md) has those that touch less memory.

- The close no longer copies 1,080 bytes for each client, under the rounds' lock.
- Members' keys for the attendance are looked up after publication, without that lock. That, and retiring dealings, now hold the ledger for 1,024 clients at most.
- A repair checks a peer's roots of a dealing side by side.

## One connection is not enough

TCP has about 4 MB in flight by default, and so has the drill's relay. At 500,000 a share of the audit is 80 MB, and a flood's slices are 1.8 GB for each peer. One connection would need 33 s for those, on any link.

| option | |
| --- | --- |
| ask operators for larger buffers | every one of the seven must do it, and so must any proxy between them |
| several requests for product shares at once | needs a new rule against a liar's repeats, and leaves the audit as it is |
| **spread one stream of bytes over several connections** | no message changes, and it needs no framing. A loss on one connection delays all |

No drill in CI is large enough for a bundle. So `widening`, which has liars and restarts, was played once with eight connections forced. Every promise held, and its slowest round took 6.7 s either way.

## Not done

- **Quicker repair.** A wiped server asks for 480 standing dealings in a round trip. By calculation, 580,000 take 180 s at 150 ms. This and smaller roots were [done later](millions-of-dealings.md).
- **Fewer empty blocks.** A pause of 800 ms would save about 1 s a round. But the pause must stay below the 500 ms that servers wait for a proposal.
  Otherwise a liar gives a statement to all but the proposer, and an honest proposer's turn fails. Raising both lengthens what two liars can pause the log. This is from reading, and was not run. The cost does not grow with the crowd.
- **Two shares and four hashes for the audit.** It would save 640 bytes a client each way, and 0.5 s at 500,000 on 5 Gbit/s. But one dead server makes two peers wait, and then ask.
  By calculation a server's traffic there is 0.3 to 0.45 Gbit/s without floods, so the target does not need it.
- **Auditing by bucket.** The audit and the sheet are about 0.6 s of eight cores at 500,000, and the sheet is made while the verdict is decided.
- **Fetching a batch before its roster is logged.** It would save a round trip of a receipt's 1.5 s, and let a liar send what no quota counts.
- **Verifying signatures in batches:** 26 µs each in sixteens, against 37 alone, with 4 KB of garbage each.
- **Smaller roots.** A dealing takes 1.4 KB for an hour, also after its client has left. With visits of six minutes and 500,000 present, that is 5,000,000 dealings: 7 GB, and 5 s of one core at each publication.
  Fifteen of its ends follow from the roots, and the rest could stay on disk.
