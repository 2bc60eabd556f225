# Whole tables

**In the first design every client sends an encrypted table with room for everybody's posts, and the servers decrypt only the sum.** It works, and a federation can still choose it.
But it costs a client about 283 KB a round, so [factored tables](factored-tables.md) are now the default. Four choices make a whole table:

- **The pad** is Ring-LWE of degree 4,096, with the noise inside the key. Pads add up exactly. We estimate 214 bits of security, and nobody outside has checked that.
- **The decoder** finds the tags, and then solves a linear system. It carries 1,400 posts in 276 KB, where plain peeling needs 391.
- **The size** follows the demand, up and down. A lone burst does not change it.
- **The arithmetic** has 400 lines of assembly. They took a server from 431 µs a client to 293, against a budget of 400.

Other files say how [a malformed table is found](defence.md), and what happened when 50,000 tables [filled the servers' links](full-links.md).

- [The pad: Ring-LWE with the noise inside the key](#the-pad-ring-lwe-with-the-noise-inside-the-key)
- [The decoder: tags, and then a linear system](#the-decoder-tags-and-then-a-linear-system)
- [How the table grows and shrinks](#how-the-table-grows-and-shrinks)
- [Making the arithmetic fast enough](#making-the-arithmetic-fast-enough)

## The pad: Ring-LWE with the noise inside the key

**The problem.** Servers must decrypt the sum of up to 50,000 tables and nothing else. A client pays for every byte, so
the ciphertext should be no larger than the table, and the key must be cheap to share. The audit compares a linear function
of the ciphertext with the same function of the pad, for equality, so pads must add up exactly.

### Four pads

Only the last was built. The others were set aside on paper, for these reasons.

| Pad | Why not, or why |
| --- | --- |
| Exponents in a curve group | Exact, but a scalar multiplication for every few words, tens of microseconds each, against 4 ms for 35,000 words. Sums come back only through discrete logarithms. Not post-quantum |
| Ring-LWR, or Ring-LWE with noise outside the key | Only nearly additive. The error of 50,000 clients costs 16 bits or more of every word, a third more upload. A hostile client can make its noise large, so it needs range proofs |
| AES-CTR for each of the 21 pairs, with no ring | Exact, simple, and rests on AES alone. But a server expands 15 streams of 64-bit words for each client: at the 17.6 µs that `Stream.Fill` takes for a third of a table, about 800 µs before adding anything up, where the budget for everything is 400 |
| **Ring-LWE with the noise inside the key** | Exact, with no growth and no range proofs. A server expands 4 bits a word instead of 64, and adds them as small integers: 32 µs a client, measured |

The ring is, in effect, a way to stretch 4 bits of AES into 64 bits of pad, with the stretching done once for a whole sum. With
AES on vector registers the ringless pad would be nearer than it looks: sixteen times our AES floor of 21.8 µs, less the
4,096 words of s, is about 310 µs. That is still ten times the cost, and it was not built.

### Parameters

The modulus is the table's, q = 2⁶⁴ − 2³² + 1, so there is one field throughout, and it has the roots of unity for a fast
product. Two colluding servers face one small key: secret and noise uniform on 0..15, a standard deviation of 4.61.

We estimated the primal attack by the usual condition σ·√β ≤ δ^(2β−d)·q^(m/d), with d = N + m + 1, at the best number m of
samples, and cost it at 2^(0.292β) classically and 2^(0.265β) on a quantum computer.

| Degree N | Block size β | Classical bits | Quantum bits |
| --- | --- | --- | --- |
| 2,048 | 281 | 82 | 74 |
| **4,096** | **732** | **214** | **194** |
| 8,192 | 1,765 | 515 | 468 |

2,048 is too weak. 8,192 buys nothing that ML-KEM-768, which seals the seeds, could match.

This is a rough estimate of one attack. The lattice estimator has not been run, and dual and hybrid attacks were not costed.
One s serves 9 ring samples at capacity 1,000 and 69 in the largest table. The primal attack wants about one, and the
algebraic attacks on bounded noise need on the order of N¹⁶/16! samples. An outside review should begin here.
Our own review [later costed the plain dual attack](#a-second-estimate-of-the-pad).

### Smaller choices in the pad

- **0..15, not centred.** The shift is public, so an attacker can remove it and security is the same. Unsigned counters are simpler.
- **AES-256.** AES-128 would save 4 rounds of 14, about 6 µs a client, and would be by far the weakest part.
- **The public polynomials are drawn as coefficients,** not as spectra. That costs one transform each, once for a size of table,
  and keeps the root of unity and the order of the transform out of the protocol. The test vectors were made by a separate
  program with big integers and no transform at all.
- **Half-bytes in their natural order.** We expected to need an order chosen for vector registers in the protocol itself. It
  was enough to keep the *counters* in such an order, and to sort them out once for each sum.
- **Servers need not compute a pad for each bucket.** ⟨r, pad(k)⟩ = ⟨padᵀ(r), k⟩, and padᵀ(r) is the same for the whole round. A
  test then costs one inner product, about 10 µs, in place of a pad's 310.

### How the pad is tested

`Pad` against the schoolbook product, word by word. Since a pad that covers only its first block still decrypts perfectly,
`TestEveryByteOfThePadVaries` looks at every byte. We tried two such faults, using a₁ for every block and leaving later blocks
with noise alone; the test failed on both, at words 4,096 and 4,097.

### A second estimate of the pad

[The reading of the cryptography](testing.md#the-cryptography) checked the pad, and found it sound.

The unknown summand is uniform on 0 to 15. Its mean shifts the sample by a public vector. One s with many a is Ring-LWE with that many samples: 9 at capacity 1,000, and
59 at most. Our own core-SVP calculation gave the same block size, 732, for the primal attack, and 731 (213 bits) for the plain dual. Linearising the 16-valued noise needs
2¹⁴⁷ samples. Powers of two are roots of unity modulo q, so X⁴⁰⁹⁶ + 1 has factors such as X¹²⁸ − 8. We looked for a weak quotient among them and found
none: an ideal of this ring has no vector much shorter than its norm allows, whatever q is. That is an argument on paper.

## The decoder: tags, and then a linear system

Every client uploads a whole table every round, so the table's size is nearly all that a client pays. The table for 1,000 posts has to
carry a burst of 1,400, and leave the upload under 300,000 bytes. Honest posts may fail to decode in one round in a million at the capacity,
and one in 100,000 at the limit.

### Plain peeling was built too

Plain peeling takes posts out of cells that hold just one. It needs no sum of squares, so its cells have 23 words, not 24. It is
`internal/table/plain` at commit `10f20c1`, and was removed once measured. All rows are for 1,400 posts.

| decoder | lanes × width | table, bytes | rounds that lose a post | decoding |
| --- | --- | ---: | --- | ---: |
| plain | 4 × 374 | 275,296 | all of 300,000; 182 posts come back | |
| plain | 5 × 299 | 275,120 | all of 300,000; 77 come back | |
| plain | 4 × 480 | 353,312 | 7 in 300,000 | |
| plain | 4 × 500 | 368,032 | 6 in 300,000 | |
| plain | 4 × 863 | 635,200 | 0 in 300,000 | |
| plain | 5 × 410 | 377,240 | 11,336 in 300,000 | |
| plain | 5 × 420 | 386,440 | 24 in 300,000 | |
| plain | **5 × 425** | **391,040** | 0 in 300,000 | 1.2 ms (at 5 × 435, words only) |
| two steps | **5 × 287** | **275,560** | 0 in 10,000; calculated 1.5 × 10⁻⁶ | 24 ms (5 ms for 1,000 posts) |

Four lanes peel best, but then two posts draw the same cells too often: the bound at the capacity takes a width of about 850. The smallest
plain table that meets both bounds is thus about 5 × 425. **It is 42% larger, and misses the upload limit by 100 KB.** For 50,000 clients that
is 5.8 GB more a round, to save each server 23 ms. We kept the two steps.

The price is about 400 lines of decoder instead of 25, and a time that grows as the cube of the table (below).

### How the system is solved

The first model of the protocol took 0.6 s by plain Gaussian elimination. We use inactivation: substitute wherever an equation has one
unknown left, and when none has, set one unknown aside. Of 1,000 posts 5 are set aside, and of 1,400 posts 289. Only those are eliminated.
We had guessed 180. A cleverer choice of which to set aside was not tried: the order is part of the protocol, and this one fits in a sentence.

The first version took 50 ms on a busy machine, and the profile had a surprise in it: 14 µs a post went on packing texts one bit at a time.
It now goes by bytes. Later runs gave 47 to 53 ms and 23 to 24 ms, as the machine's load and the field's code changed around it.

| capacity | posts: its capacity | 1.4 × capacity | one for each cell | as many, placed to be costly | 50,000 |
| ---: | ---: | ---: | ---: | ---: | ---: |
| 1,000 | 11 ms | 50 ms | 47 ms | 48 ms | 0.04 ms |
| 2,000 | 25 ms | 0.25 s | 0.24 s | 0.26 s | 0.07 ms |
| 8,000 | 0.17 s | 11 s | 12 s | 11 s | 0.3 ms |

(All from the first version.) **A full table for 8,000 takes 11 s.** That is a poor ceiling for a short period.

Our attempt at a costly table was no worse than a random full one. The bound that we can argue is that at most half the unknowns are set
aside, since any set of found tags has a cell with only two of them. That would be about 15 times the work of 289. With more posts than
cells the decoder does not start, because that round aborts whatever it finds.

### What may be opened

- A text is opened only if the equations pin it down: it is zero in every solution of the homogeneous system. Three colluders can put a
  rectangle around an honest post, so that all four tags are found and no text is determined. Treating "tag found" as "text known" would
  open a mixture from which they subtract their own.
- Twins, two posts with the same five cells, are one unknown. Their sum is often determined, helps to solve the rest, and is never opened.
- On shares, spare equations disagree, so servers must use the same ones. The specification fixes only the set; the combination for each
  text is then unique, however it is computed.

A twin that uses full Gauss-Jordan elimination agrees on 2,000 tiny, crowded tables in every test run. That comparison, and two other fuzz
targets, ran for ten minutes each and found nothing.

### Choosing the width

There are two ways to fail. Twins cost C(n,2)/w⁵, which decides the width up to a capacity of about 160. Beyond that it is running out of
equations: four are lost because all lanes have the same total, and about one for each empty cell.

Our first rule, n ≤ 4.96w − 4 − 2√w, was a guess, and gave w = 290 for 1,400 posts. We then counted the equations to spare in random tables,
without solving them:

| width | posts | tables | too few equations | least spare |
| ---: | ---: | ---: | ---: | ---: |
| 110 | 515 | 10,000,000 | 0 | 11 |
| 287 | 1,400 | 10,000,000 | 1 | −1 |
| 570 | 2,800 | 2,000,000 | 5 | −2 |
| 2,280 | 11,200 | 500,000 | 0 | 56 |

A straight line, n ≤ 4.94w − 17, fits these better and gives 287. One less would fail some 4 times in 100,000. The line is a fit, so a limit
can be a few posts short of the true one (2,798 at width 570, where 2,800 would do).

`TestFailureBounds` checks both bounds at all 8,000 capacities, taking the lost equations to be Poisson. That is an estimate, not a proof.
Against the real decoder, 10,000 tables each, where failures are common enough to count:

| width | posts | failures | calculated |
| ---: | ---: | ---: | ---: |
| 6 | 12 | 101 | 96 |
| 34 | 156 | 4 | 2.7 |
| 34 | 160 | 16 | 21 |
| 108 | 524 | 6 | 9.8 |
| 108 | 528 | 303 | 365 |
| 287 | 1,410 | 33 | 36 |
| 287 | 1,415 | 588 | 647 |

At the limits of the shapes for 1, 10, 100, 160, 400 and 1,000 there was no failure in 10,000 each. The estimate's first version claimed a
failure rate of 0.47 at one capacity, 2,238, where its iteration had not converged; it now runs until it does.

## How the table grows and shrinks

Every client pays for the whole table in every round, so the rule that sizes it sets the first cost that we care about.
A table that is too small costs an aborted round instead. The rule is `nextTerms` in `internal/ledger/terms.go`.

The figures come from running the real ledger against a model of the clients: `go test ./internal/ledger -run TermsReport -v`.
The model's table is harsher than the real one, since one post over its limit loses the whole round. No real servers were involved.

### The first rule was a ratchet

As designed, the capacity grew to the demand once that passed 1.2 times it, and shrank only when demand fell under *half*.
That passes `overfull` and `quiet`. But the two thresholds leave a wide band in which nothing moves, and the load that the system is
built for lies inside it: one burst of 1,400, and then an ordinary 900 a round is more than half of 1,400 for ever.
It is committed as bbb9e13.

The rule now has a third case: above the federation's own capacity, the table follows the need down, a quarter a round, and stops at
that capacity. Below it the wide band stays, as that is where bursts are large in proportion and bytes are few.

| load | shrink only under half (bbb9e13) | follow the need down (4a29691) |
| --- | --- | --- |
| one burst of 1,400, then 900 for 99 rounds | 381 KB, 0 aborts | **277 KB**, 0 aborts |
| `full`, its ten periods | 320 KB, 0 | **293 KB**, 0 |
| `overfull` | 312 KB, 1 | 312 KB, 1 |
| `quiet` | 80 KB, 2 | 80 KB, 2 |
| 1,300 then 1,900 in every ten rounds, otherwise 900 | 418 KB, **1** | 415 KB, 10 |

Each cell is the mean size of the table, and the aborted rounds, with seed 1.

The last row is the price, and it was chosen to show it. The ratchet remembers a surge for ever, so it pays for a recurring one once.
The new rule forgets within a few rounds and aborts on each. Those posts come out two rounds late and none is lost. We took that over
38% more upload for everyone after any single burst. A federation whose surges do recur should be founded with a larger capacity.

### A lone burst should not grow the table at all

The first run with 50,000 real clients showed what the model's means had hidden. The burst of 1,300 decoded without trouble, and two
rounds later, with demand back at 940, the table grew to 1,300 for two rounds. Each client paid 372 KB for 289, and the servers' links
were 30% fuller just as one of them was coming back. Terms are two rounds late, so they can never help with the burst that caused them.

Now a demand of up to 1.4 times the capacity, which every table decodes, counts only if it comes twice running or leaves posts
unrecovered. In the model `full` and `overfull` fall to 275 KB from 293 and 312, and no load aborts more often. The price is that a
demand which climbs through 1.2 to 1.4 times the capacity and on beyond it can abort one round more.

### Demand is at most the crowd

Demand is the count divided by the chance. Spammers ignore the chance, so their count is scaled up by it, which lowers the next chance,
which scales them up further. With 2,500 spammers against a ceiling of 2,000, too few to abort a round, the chance
falls to 262 in 65,536 by the hundredth round, and hardly anyone else can post. No more clients can have a post than took part, so demand is capped at the
participants. The chance then stays at or above capacity ÷ crowd (`TestTrapSpammersCannotDriveTheChanceToNothing`).

That is a floor and not a cure: with 50,000 clients it is 4%, and a post would wait 25 rounds on average. The cure is to suspend the
spammers' newsroom.

### What holds, over many seeds

- A steady 1,000 posts a round, with 10% dropout, never grows the table for 1,000 (20 seeds of 50 rounds).
- `overfull`: the 1,400 go out in one round of the table for 1,000, and the 4,000 cost at most one abort (100 seeds).
- `quiet`: the table is at its floor from the 18th round, and the burst costs at most three aborts (100 seeds, both kinds of arrival).
  Two cannot be avoided, because the terms of the round after the burst were fixed before anyone saw it.

## Making the arithmetic fast enough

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
Ed25519 and SHA-256, and the next gain is not in these packages. It came from [sealing](sealing.md#one-encapsulation-for-a-keys-lifetime).

### Key shares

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

### The transform

The first version was the textbook one, in place. Its last three stages work within eight words, and would each have needed their
own shuffles in assembly. In Pease's arrangement all twelve stages are one loop over whole vectors. That takes a second buffer and
390 KB of tables, which we feared would slow the plain path. It did not: 72 µs both ways. The assembly is then two short loops that
use the same multiplication as everything else.

### Opening shares

The obvious way tries the 21 sets of five, and a liar who spoils only its last word makes most of them cost a whole pass. We never
built it. `Open` keeps the servers that have agreed so far, and at the first word in dispute drops those off the quadratic that five
share. That quadratic is unique, so nothing is ever undone, and liars add no time (the last two rows above). A call with fewer than five
vectors returns at once, and one that fails allocates no vectors: 3 ms at worst for five. The obvious way is the twin in `FuzzOpen`.

### What we left out

- **AVX2 and ARM.** One tier of assembly, 400 lines, is what a reviewer must read. It needs Ice Lake or Zen 4. A client meets its
  budget without it; a server on other processors pays about 140 µs more for each client.
- **Special code for fragments,** whose multipliers are below 50. It could save at most 19 µs for each of an entry's seven.
- **Unreduced words between steps.** Only `Dot` puts off reducing. Everywhere else a word is always below q, which is the one
  invariant that the rest of the system relies on.

### Constant time

Words are reduced with borrows and masks. In the code that Go 1.26 compiles for amd64 and arm64, we listed the conditional jumps in the
loops over vectors: none comes from `Add`, `Sub`, `Mul` or `reduce`. Timing itself was not measured.

One surprise: the build tag `purego` also turns off the standard library's AES instructions. Key shares then took 1,900 µs, by
table look-ups that depend on the key. The tag is for checking the plain path, not for a release. Processors without AES instructions
have the same weakness. Round keys inside `crypto/aes` cannot be erased either; they wait for the memory to be reused.

The tests also pass as 32-bit x86. The big-endian path compiles and passes `go vet`, but has never been run.

### Fuzzing and review

Ten minutes each on one core found nothing: `FuzzParse` (13 million inputs), `FuzzOpen` (5.9 million), `FuzzArithmetic` (2.9 million)
and `FuzzSum` (640,000).

[The reading of the cryptography](testing.md#the-cryptography) found the field's arithmetic sound.
The bounds in `reduce` and in the wide inner product hold. Every vector from outside is checked for length and range.
