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
