# Narrow claims: the arithmetic

A claim is 600 bytes, however many members there are. A server's arithmetic for one of 50,000 clients takes 8.6 / 14.3 µs (GFNI / AVX2) when one sheet is enough, and 86 / 291 µs when all of them post.
The targets were 20 / 40 and 150 / 400. [The design](../docs/factored-tables.md) has the rules, and `narrow-kernels.md` the inner loops.

## The problem

After [bug 34](bugs/bug-34-overfill.md), the table had room for a post from every member. So 50,000 members each sent 16 KiB of selectors a round, and a server's work grew with the square of the members.
The last commit with that table, its two reveals and its sizer is 18949ba6.

## The roofline

For one Zen 5 core, taken to run at 4 GHz. These are counts of instructions, except that SHA-256 is at the library's measured 38 ns a block.

| for each client, in µs | work | GFNI and AVX-512 | AVX2 |
| --- | --- | ---: | ---: |
| 15 keys | 30 blocks of SHA-256 | 1.2 | 1.2 |
| their streams, twice | 1,395 blocks of AES, at 8 or 4 rounds a cycle | 0.6 | 1.2 |
| the audit | 21,504 products of bytes, and 57 of elements | 0.3 | 0.5 |
| one sheet | 491,520 products, at 256 or 64 a cycle | 0.5 | 1.9 |
| **one sheet is enough** | | **2.6** | **4.8** |
| masks, zero shares, and the claim twice more | 15,340 blocks of AES | 6.7 | 13 |
| hashes of product shares | 4,131 bytes | 2.5 | 2.5 |
| 64 sheets | 30.1 million products | 29 | 118 |
| **all 50,000 post** | | **41** | **138** |

In a flood the network is the lower roof. A server sends 6 × 4,131 bytes for each client, which takes 198 µs at 1 Gbit/s, on any number of cores.

## Measured

`go test ./internal/factored/tally -bench Server -cpu 1`, and the same with `GODEBUG=cpu.avx512f=off`. Each figure is µs for each client: the median of three runs, with the best and the worst.
The machine was shared. The steps are timed on 2,048 clients, and what is done once a round is divided by 50,000.

| step | GFNI | AVX2 |
| --- | ---: | ---: |
| keys, before the close | 2.7 (2.2 to 2.8) | 2.6 (2.5 to 3.1) |
| audit, with its opening | 2.5 (2.1 to 2.8) | 4.4 (3.6 to 5.7) |
| the sheet's product share | 3.0 (2.6 to 3.9) | 7.3 (5.2 to 8.6) |
| **one sheet is enough** | 8.6 (6.9 to 9.1) | 14.3 (11.4 to 17.4) |
| a slice's product share and its hash, at G = 64 | 16.4 (15.0 to 16.7) | 23 (18.7 to 23) |
| accepting it | 2.2 (1.1 to 2.9) | 3.0 (1.9 to 3.1) |
| multiplying it into 64 sheets | 60 (55 to 74) | 248 (210 to 249) |
| those sheets' zero share, hash and acceptance | 1.9 (1.5 to 2.7) | 2.8 (2.4 to 3.1) |
| **all 50,000 post** | 86 (83 to 106) | 291 (245 to 296) |
| one check of the sheet, if a server lies or is down | 3.9 (3.8 to 5.5) | 5.9 (5.9 to 9.1) |
| one check of a slice | 8.8 (8.2 to 10.3) | 14.4 (13.1 to 17.4) |
| one check of the 64 sheets | 9.8 (9.6 to 10.7) | 21 (19.4 to 23) |

A check's row leaves out sketching and hashing the peers' product shares. Peeling 64 sheets adds 1.3 µs a post. A client makes its claim in 6.1 / 7.5 µs.
`TestAFloodOfFiftyThousandIsPublished` plays all seven servers and checks every post. It took 18 s on three cores.

None of this was timed on an idle machine. Three later runs, with the same cores badly overloaded, were much worse. One sheet took 9.9 to 17 µs with GFNI and 14 to 57 with AVX2.
The flood took 97 to 399 and 291 to 494. Those are times on the clock, and the worst of them miss the targets.

One sheet is about three times its roofline. The rest is 30 key schedules of AES, the library's wrapping of SHA-256, and calls on short lists. We stopped there, since a client's signature and packet cost far more.
A flood is about twice its roofline, and half of it or more is the products' inner loop.

## What each change gains by itself

The rivals of this section and the next are in `internal/factored/tally/rivals_test.go` at commit cebb10dc, "Measure the rivals of narrow claims' arithmetic".

| change | without, GFNI / AVX2 | with | of |
| --- | ---: | ---: | --- |
| **Points in GF(16).** The share of a selector bit is then a nibble. One GFNI instruction, or one pair of shuffles, serves two clients | 87 / 340 | 42 / 183 | the products of 64 sheets |
| **Four planes.** A weight has four bits, so the 16 parts add up to four lists before anything else is done. Shifts, squares and spreading are done 4 times and not 16 | 3.3 / 3.7 | 1.6 / 1.8 | each pass over a client |
| **Batches of 256** and not 32 | 84 / 245 | 60 / 248 | multiplying a slice in |

Batches of 128 took 69 / 218, and of 1,024 took 61 / 198. With AVX2 the size is lost in the noise. Larger ones would leave cores idle: a slice has eight batches of 256.

The cores share one copy of the G sheets, with a lock for each sheet. Each core holds only a batch's factors, which are 3 MB at G = 64 and 7 MB at 512. A copy for each of 16 cores would be 3.9 GB at 512.

## What failed, or was not worth it

- **Strassen's method.** The sheets are blocks of one matrix product, so one level saves an eighth of the products. With batches of 256 it took 52 / 213 µs against 42 / 183: adding whole sheets eats the gain.
  With a whole slice at once it took 41 / 162 against 44 / 221, but then a slice is one batch, on one core. Runs differed by as much as that gain. It is left out.
- **Keeping a client's planes between passes.** Not built. It would save under 1 µs a pass, and take 2 KB a client.
- **A wrong guess: that 50,000 posts take 32 sheets.** That would be 1,562 a sheet, so they take 64. The gauge cannot help a crowd that all posts.

## The rivals

At 50,000 members. Times are µs for each client, GFNI / AVX2.

| | cd2b45a | clients send the wider factors | narrow claims |
| --- | ---: | ---: | ---: |
| a claim, in bytes | 16,624 | 4,128 or more | 600 |
| the same at 500,000 members | not allowed | 11,104 or more | 600 |
| a server's arithmetic, 1,000 posts | 243 / 1,141 | 16.2 / 35 | 8.6 / 14.3 |
| the same, 50,000 posts | 327 / 1,675 | 73 / 272 | 86 / 291 |
| claims that each server takes in, every round | 831 MB | 206 MB | 30 MB |
| shares from each server to each other, 1,000 posts | 7.2 MB | 8.9 MB or more | 8.9 MB |
| the same, 50,000 posts | 18 MB | 39 MB or more | 215 MB |

cd2b45a's times are the first of its own `BenchmarkServer` runs, at width 32,768, with the kernels of that time. Its other runs of the quiet round took 245 and 270 with GFNI, and 1,278 with AVX2. So its column mixes the design's gain with the kernels'.

The rival is a model of its arithmetic with today's kernels, and not a protocol. It expands the wide claim in each pass, audits every copy, and adds the copies up to one sheet in a quiet round.
It leaves out the further products that would tie the payload's copies to the choosers. At 500,000 members its quiet round takes 31 / 75 µs.

The rival is simpler, and as good or better in a flood: it has no slices to reveal. But every client pays for that flood in every round, with 7 to 18 times the claim. With narrow claims only the servers pay, and only when a flood comes.

## How often a sheet fails to peel

`go test ./internal/factored/table -run HowOften -v -trials 10000`

| posts | 1,500 | 1,600 | 1,650 | 1,700 | 1,750 | 1,800 | 1,900 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| sheets that failed, of 10,000 | 0 | 0 | 0 | 0 | 267 | 7,629 | 10,000 |

A first sheet that fails costs only a widening. One of G sheets gets 1,500 posts on average at most, with a deviation of 39, so 1,700 is five deviations away.
Failures as rare as those cannot be seen in 10,000 trials. By calculation, two of 1,500 posts share all five cells in one sheet of 31 million.

## The whole system

[`thirty`](../drill/workloads/standard/thirty.json) took a server's CPU from 40.5 s a round to 11.6 s, and the close to the cosignature from 11.7 s to 2.5 s. The worst run of each was 44.1 s and 13.0 s.
That is the design and the first AVX2 kernels together, before Karatsuba's step. The audit fell from 21 s to 1.4 s, so about 10 s is now the upload path, which this work did not touch.

One idea was not tried. The nine triples take 72 bytes of each claim and 96 of the 168 that the audit opens, and are used only when a server is faulty.
A server could prove its own product share's sketch to the others in their place, by a proof on shared data. That needs a new protocol, and its own review.
