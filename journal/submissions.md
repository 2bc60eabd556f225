# What a submission binds, and what it costs

## Small decisions

- **The header's hash covers its signature.** The other way, a client could not give one submission two names. But a server that repairs a header by its
  hash would then have 64 unchecked bytes. A client that signs twice only splits its own holdings, so the hash covers everything.
- **A fragment needs both its hash and the fingerprints.** Once the header is out, the points are public, and an entry server can add any polynomial that
  vanishes at them; only the hash stops that, and without it an entry could get an honest client convicted. The hash in turn says nothing about whether
  the seven fragments fit together. Each has a test that passes the other check.
- **There is no plain table.** The client computes the pad and adds its entry onto it, touching every word, so there is one secret less to erase. Erasure is
  still partial: Go gives no way to clear the key schedules inside `crypto/aes` and `crypto/hpke`, or copies on stacks.
- **Attackers use the real stages.** `Build` is six exported stages, so that tests and the drill can tamper between them, and the package needs no switch to misbehave.

## Cost

At capacity 1,000, on one core that does SHA-256 at 1.4 GB/s (`go test ./internal/submission -run '^$' -bench . -cpu 1`, at 0fd33e2, median of five):

| a client, each round | µs | a server, each client | µs |
| --- | ---: | --- | ---: |
| seeds and claim | 30 | signature | 54 |
| key, pad and table | 483 | unsealing and seed hashes | 119 |
| seven fragments and their hashes | 607 | fragment hash and fingerprints | 78 |
| fingerprints and signature | 56 | key share, in a bucket of 256 | 43 |
| seven packets | 1,164 | claim share | 10 |
| all of `Build`, with a post / without | 2,438 / 2,462 | together | 304 |

An earlier run, on the same machine under other load, gave 3.9 ms for `Build`. It allocates about 1 MB.

Sealing is the largest item on both sides, and most of it is X25519 in the standard library. Keeping parsed sealing keys between rounds would save a client
about 0.2 ms, which is not worth a cache. Keeping one HPKE context for a key's lifetime would save nearly all of it. It was not built: the client would hold a
secret from round to round that opens its earlier packets, unless it is ratcheted, and servers would need state for each client that survives restarts.
It was built later, with a ratchet and without that state: see [sealing.md](sealing.md).

## Checks made once

- Building with a post and without gave the same execution count for every block of `submission`, `table`, `pad`, `share` and `field` (Go's coverage
  counters, 20 builds each). That is evidence about the source, not about the compiler's output or about memory addresses.
- We wrote submissions and the audit a second time, in a hundred lines of Python with plain integers, following docs/protocol.md. It reproduced both files of test
  vectors at the first try, except for the packet and the texts step, which it did not cover. It had the same author, so it shows that the text and the code
  agree, not that a stranger will find the text clear.
