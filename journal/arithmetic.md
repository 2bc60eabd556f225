# Making the arithmetic fast enough

**The problem.** A server has about 400 µs for each client, sockets and public-key work included, and a client has 4 ms a
round. The first, plain version (49e8b67) spent 172 µs a client on key shares alone, and 0.9 ms on a client's pad.

Figures are for one core of an Intel Xeon (model 207) that does SHA-256 at 1.49 GB/s, with a table of 35,285 words and
fragments of 11,762. The machine was shared, and a busy neighbour doubled a figure at times, so each is the least of several
runs. To repeat them: `go test -run '^$' -bench . -cpu 1 ./internal/whole/field ./internal/whole/share ./internal/whole/pad`, and again with
`GODEBUG=cpu.avx512f=off` for the middle column.

| µs | First version | Now, plain Go | Now, AVX-512 |
| --- | --- | --- | --- |
| Key shares, for each client in a bucket of 256 | 172 | 156 | 32 |
| The same, in a bucket of 16 | 352 | 231 | 73 |
| The same, for one client alone (a search) | 3,164 | 1,572 | 742 |
| A client's own key, 21 expansions | 425 | 294 | 93 |
| `Pad`: ten transforms | 889 | 846 | 311 |
| One transform | 72 | 72 | 22 |
| `Evaluate` of a fragment (two for each client) | 12.2 | 12.8 | 3.6 |
| `Vector.Add` of a fragment | 8.0 | 8.0 | 2.5 |
| `AddScaled` of a fragment | 22 | 25 | 7.9 |
| Range check of a fragment | 5.3 | 7.3 | 1.4 |
| `Fragment` | 47 | 50 | 19 |
| `Rebuild` | 80 | 86 | 39 |
| `Open` of 540,000 words: five honest | 20,700 | 21,700 | 7,800 |
| seven honest | 29,400 | 30,700 | 11,300 |
| seven, of which two lie in their last words | 29,400 | 29,800 | 11,000 |

On the real path, with the 34,445-word table that capacity 1,000 ended up with:

| µs | Plain Go | AVX-512 |
| --- | --- | --- |
| A client's `Build` | 3,300 | 2,250 |
| Server: unseal | 115 | 115 |
| signature | 51 | 52 |
| read and check a fragment (63 of it SHA-256) | 99 | 81 |
| key share | 155 | 35 |
| claim share | 11 | 10 |
| in all | 431 | 293 |

So without the assembly a server misses its budget before it touches a socket. With it, four fifths of what remains is HPKE,
Ed25519 and SHA-256, and the next gain is not in these packages.

## Key shares

Fifteen expansions, in µs, without the conversion to words:

| | |
| --- | --- |
| The standard library's AES-CTR alone | 50 |
| That, then 16-bit counters four to a machine word (kept as the plain path) | 145 |
| The same with 2 KB of keystream a call instead of 256 bytes | 155 |
| 8-bit counters, leaving out the carry that they need every 17 keys | 107 |
| **VAES, with the counting in the same loop** | **29.5** |
| The same, with the counters made to fit the first-level cache | 27.5 |
| The same, with the counting taken out: the floor | 21.8 |

The standard library's AES alone was over the 40 µs we aimed at, so no plain Go could get there. We guessed that calls to it
for 256 bytes were costly, and that 79 KB of counters would make the assembly wait for the second-level cache. Both were wrong:
longer calls gained nothing, and the cache costs 2 µs. That removed the reason for a second tier of 8-bit counters, which
would help only the plain path, by a quarter at best.

The assembly has its own AES key schedule, because the standard library does not give out round keys. It is tested against
`crypto/aes` block by block, up to the largest table.

Turning counters into words costs 46 µs a sum, and a bucket has 15 sums. That is 3 µs a client in a full bucket but 0.7 ms for a
bucket of one. If small buckets ever become common under load, look here first.

## The transform

The first version was the textbook one, in place. Its last three stages work within eight words, and would each have needed their
own shuffles in assembly. In Pease's arrangement all twelve stages are one loop over whole vectors. That takes a second buffer and
390 KB of tables, which we feared would slow the plain path. It did not: 72 µs both ways. The assembly is then two short loops that
use the same multiplication as everything else.

## Open

The obvious way tries the 21 sets of five, and a liar who spoils only its last word makes most of them cost a whole pass. We never
built it. `Open` keeps the servers that have agreed so far, and at the first word in dispute drops those off the quadratic that five
share. That quadratic is unique, so nothing is ever undone, and liars add no time (the last two rows above). A call with fewer than five
vectors returns at once, and one that fails allocates no vectors: 3 ms at worst for five. The obvious way is the twin in `FuzzOpen`.

## What we left out

- **AVX2 and ARM.** One tier of assembly, 400 lines, is what a reviewer must read. It needs Ice Lake or Zen 4. A client meets its
  budget without it; a server on other processors pays about 140 µs more for each client.
- **Special code for fragments,** whose multipliers are below 50. It could save at most 19 µs for each of an entry's seven.
- **Unreduced words between steps.** Only `Dot` puts off reducing. Everywhere else a word is always below q, which is the one
  invariant that the rest of the system relies on.

## Constant time

Words are reduced with borrows and masks. In the code that Go 1.26 compiles for amd64 and arm64, we listed the conditional jumps in the
loops over vectors: none comes from `Add`, `Sub`, `Mul` or `reduce`. Timing itself was not measured.

One surprise: the build tag `purego` also turns off the standard library's AES instructions. Key shares then took 1,900 µs, by
table look-ups that depend on the key. The tag is for checking the plain path, not for a release. Processors without AES instructions
have the same weakness. Round keys inside `crypto/aes` cannot be erased either; they wait for the memory to be reused.

The tests also pass as 32-bit x86. The big-endian path compiles and passes `go vet`, but has never been run.

## Fuzzing

Ten minutes each on one core found nothing: `FuzzParse` (13 million inputs), `FuzzOpen` (5.9 million), `FuzzArithmetic` (2.9 million)
and `FuzzSum` (640,000).
