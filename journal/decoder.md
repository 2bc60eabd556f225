# The decoder: tags and then a linear system, or plain peeling in a larger table

## The problem

Every client uploads a whole table every round, so the table's size is nearly all that a client pays. The table for 1,000 posts has to
carry a burst of 1,400, and leave the upload under 300,000 bytes. Honest posts may fail to decode in one round in a million at the capacity,
and one in 100,000 at the limit.

## Both were built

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

## How the system is solved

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

## What may be opened

- A text is opened only if the equations pin it down: it is zero in every solution of the homogeneous system. Three colluders can put a
  rectangle around an honest post, so that all four tags are found and no text is determined. Treating "tag found" as "text known" would
  open a mixture from which they subtract their own.
- Twins, two posts with the same five cells, are one unknown. Their sum is often determined, helps to solve the rest, and is never opened.
- On shares, spare equations disagree, so servers must use the same ones. The specification fixes only the set; the combination for each
  text is then unique, however it is computed.

A twin that uses full Gauss-Jordan elimination agrees on 2,000 tiny, crowded tables in every test run. That comparison, and two other fuzz
targets, ran for ten minutes each and found nothing.

## Choosing the width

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
