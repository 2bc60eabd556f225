# A room of its own for the round

**Result.** One server's part in a round is the package `internal/round`. It has no socket, file, lock or clock. The simulation runs it as it is
shipped. A second kind of table was added without the round asking which it has. The code did not get smaller.

## The problem

A round was one struct with 68 methods in 14 files of `internal/server`, and its lock was taken in 30 places. Every file knew about fragments.
The simulation could not run it, so it ran a stand-in of 328 lines, which had no holding, repair, voting or erasure.

## The options

| | for | against |
| --- | --- | --- |
| A state machine: events in, actions out | the usual way; trivial to replay | The steps after the close, repair and borrowing are all "do this, wait, do that". Each wait would become a state, and the audit would no longer read like the protocol |
| Keep the goroutines, and test them on a virtual clock | almost no change | Go chooses among goroutines that are ready together, so a seed would not replay |
| **Tasks that take turns, under a scheduler that the caller supplies** | straight lines stay; no locks; a seed fixes the order | one lock for all of a server's rounds; long work must step aside |

Only the last was built. The scheduler has five methods. The real one is 40 lines: the turn is a mutex.

We feared for that one lock at 50,000 clients. It does not show in a profile, because signatures, sums and writes are all done aside.

## What belongs to a kind of table

Our first sketch let a kind own its fragments entirely. But holding, restarts and repair all turn on "have I the rest of this submission?", and each kind would have
written them again. So the round knows that a submission may have a *body*, of which each server holds a *piece*. For factored tables both are empty, and
the same rules give the right answers. For example, a holding is announced again after a restart if it needs no piece.

The interface has six methods for the protocol, and eight for bodies and the links that they fill. A kind without bodies embeds an empty set of the eight.
That is less small than we hoped.

Five loops asked several peers. They are now two functions: `Canvass` makes one attempt that needs several answers, and `pester` asks each peer until told to stop.

## What it cost

| the product's lines, without tests or the drill | |
| --- | --- |
| before the move | 24,667 |
| after it | 25,562 |

We expected it to shrink. Interfaces, their adapters in the server and the scheduler outweigh the locks and loops that went. Merging the coders and the file formats
[saved nothing either](merging.md).

The server's black-box tests passed unchanged in what they assert, and the test vectors of whole tables kept every byte. A second reader still found two slips. A header lent without a
piece had lost its check for words out of range, and a published round stayed in memory for another period.

## Was it slower?

No. Waits and a server's CPU stayed within the range of the runs before the move. **A server's peak memory rose by 7%**, in every run, and we have not looked for the cause.

An otherwise idle virtual machine of 32 cores ran `bench` at the move (71e74f7) and at its parent (3481bff). They took turns, the parent first, with no warm-up run.
These six are all the runs made. None had a violation, an aborted round or a missed submission.

    go build -o lw ./cmd/lanternwall-drill
    ulimit -n 20000 && ./lw drill/workloads/standard/bench.json --tables whole --out "$(mktemp -d)"

The figures are from `report.json` in that folder. A change in bold is for the worse, and puts the median outside the parent's range.

| | before, 3481bff | after, 71e74f7 | change of the median |
| --- | --- | --- | --- |
| post to published, p50 (s) | 23.06 / 23.06 / 23.19 | 23.10 / 23.09 / 23.07 | +0.1% |
| post to published, p99 (s) | 79.0 / 79.2 / 79.1 | 79.1 / 79.0 / 79.1 | none |
| close to co-signed, p50 (ms) | 177 / 185 / 189 | 194 / 194 / 177 | **+5%** |
| close to co-signed, max (ms) | 232 / 218 / 307 | 219 / 253 / 271 | +9% |
| last byte to receipt, p99 (ms) | 296 / 294 / 387 | 302 / 335 / 302 | +2% |
| server: CPU a round (s) | 12.33 / 12.06 / 14.90 | 12.44 / 11.72 / 13.58 | +1% |
| server: peak memory (MB) | 1,673 / 1,707 / 1,664 | 1,780 / 1,788 / 1,789 | **+7%** |
| server: in a round (MB) | 1,164 / 1,161 / 1,167 | 1,158 / 1,162 / 1,157 | -0.5% |
| server: out a round (MB) | 789 / 784 / 791 | 770 / 785 / 769 | -2% |
| client: up a round (KB) | 282.2 / 282.7 / 282.2 | 282.2 / 282.2 / 282.2 | none |
| client: down a round (KB) | 2.91 / 2.80 / 2.86 | 2.84 / 2.84 / 2.79 | -1% |
| client: CPU a round (ms) | 6.09 / 6.00 / 7.17 | 5.98 / 5.60 / 6.56 | -2% |
| the whole run (s) | 205.0 / 209.0 / 209.2 | 209.9 / 210.0 / 208.9 | **+0.4%** |

The median time to co-sign is 9 ms longer and the whole run 0.8 s longer, but in both the two commits' runs overlap. The machine's host was busy during the second run after the move
and the third before it. That widens the parent's range, so a few percent more CPU would not have shown.

Both commits wait longer than [the baseline](baseline.md), whose slowest 1% is 56 s. That loss came before the move. [The smaller download](download.md) cost whole tables about as much.
