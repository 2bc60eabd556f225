# Beside a faulty server, each window of a widening waited for the log

**How it showed.** With 467,000 clients, four sheets took 39 s beside a liar and a dead server, and 16 s without. A model of that round gave the cause.

**The cause.** Every slice then needs a check, and a check needs five hashes in the log. A server submitted a slice's hash only when the slice entered its window. So each window stood still for about two blocks.

**The fix.** A server makes its shares, and submits their hashes, three windows ahead. The rules for releasing shares are unchanged.

**Bug 831** showed in the same model. Each move of the window hung up on a dial to a slow peer, and dialled again. A dial now gets a second.

**The cost.** At that size a server keeps 0.4 GB more, and honest servers run more checks. [The journal](../fast-widening.md) has the figures.

**Tests.** `TestOnlyHashesGoAheadOfTheWindow` and `TestAMovingWindowDoesNotKeepDiallingASlowPeer`, in `internal/factored`.
