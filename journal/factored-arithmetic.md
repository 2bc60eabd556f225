# What a server computes when tables are factored

**Result.** A server spends about 58 µs on a client, 11 of them before the close. At 50,000 clients the work after the close takes 0.32 s on
eight cores. It keeps about 1.3 KB of shares for each client, whatever the table's width. A client builds its factors in 16 µs.

Sending a table's two factors, and letting the servers multiply, is the idea of Blinder (Abraham, Pinkas and Yanai, 2020). Blinder needs nine
servers to survive two; [the check of a table](factored-reveal.md) is what makes seven enough. **US patent 11,102,179 has a claim that reads
much like Blinder. Nobody has had legal advice on it.**

## Keep the picks, or expand them again?

A client's picks are a bit for each cell, but a share of them is a byte for each cell. A server needs that share three times: for the audit,
the tags and the texts, and once more for each check.

| | memory for one round of 50,000 | after the close, for each client and pass |
| --- | --- | --- |
| keep the shares (not built) | 410 MB; 3.3 GB when all post; 6.6 GB at the largest width | nothing |
| expand the seeds again | none | about 10 µs |

Two rounds are alive at once, and the whole server should stay under 2.5 GB. Keeping fails exactly when the bulletin is needed most, so expanding had
to be built anyway. It turned out fast enough to be the only way. It also lets the texts be folded while they are still bits, which is eight times less
to add up.

## Where the time went

These are from `BenchmarkServer` in `internal/factored/tally`, on a shared machine with a load of 25 to 75 on 32 cores. The width is 2,048, and the
texts are folded to 512.

| µs for a client, one core | admit | audit | tags | texts | all | a check of the tags |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| without AVX-512 | 27 | 55 | 55 | 49 | 186 | 53 |
| with kernels for bits and products, and the standard library's AES | 18 | 20 | 18 | 16 | 71 | 19 |
| with a kernel for AES too | 11 | 19 | 14 | 13 | 58 | 19 |

| seconds for 50,000 clients, eight cores | audit | tags | texts | a check |
| --- | ---: | ---: | ---: | ---: |
| the standard library's AES | 0.46 | 0.44 | 0.38 | 0.33 to 0.40 |
| a kernel for AES | 0.10 | 0.10 | 0.12 | 0.10 to 0.14 |
| the same at width 16,384, not folded | 0.53 | 0.51 | 1.38 | 0.6 |

We first guessed that the standard library's AES would do, and on one core it nearly did. But it allocates a kilobyte for each stream, which came to 15 KB
a client in every pass, and eight cores were then only twice as fast as one. The kernel allocates nothing. It is the key schedule of the whole tables' pad,
copied, so that either kind of table can be deleted alone. A server without AVX-512 still pays for the garbage.

The product of the two factors uses GFNI's affine instruction, which multiplies by a constant in any field of 256 elements. So the field can stay the one that
klauspost/reedsolomon has, and that library is the fallback. The kernel does 150 billion multiply-adds a second.

An inner product of words and bytes adds up the words that meet the same byte, and multiplies only at the end. That uses shares as addresses. We accept it on a
server, where one leaked share is within the fault budget. The client's code has no table at all.

## How often decoding fails

`go test ./internal/factored/table -run HowOften -trials 2000 -v`:

| width | 2,048 | 2,048 | 2,048 | 2,048 | 2,048 | 2,048 | 16,384 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| posts | 1,000 | 4,000 | 6,000 | 6,144 | 6,300 | 6,600 | 50,000 |
| rounds that failed, of 2,000 | 0 | 0 | 0 | 0 | 733 | 2,000 | 0 |

So a limit of three posts for each unit of width is just under the cliff.

## Small choices

- The audit's challenge is hashed from the coin and the round, without the admitted headers that whole tables add. An honest server's contribution is always
  in the coin, and the headers are fixed before it is opened.
- α gets its top bit set, in place of being drawn again until it is no cell's number. That costs one bit of soundness and saves a loop.
- To see whether the protocol's text is enough, we wrote its arithmetic again in 77 lines of Python. That gave the same 30 values as the test vectors at the first try:
  every claim, share, point and hash. It had the same author, so it shows that the text is exact, not that a stranger finds it clear.
