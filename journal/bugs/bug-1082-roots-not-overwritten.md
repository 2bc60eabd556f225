# Nobody was told when old roots could not be overwritten

A model that wrote none of the code found it by reading.

**Cause.** As in [bug 905](bug-905-unchecked-erasure.md), `durable.Shred` passes over a failed overwrite.

**Fix.** All four ways in which a file of roots goes leave the same note as a sealing key does, and `status` reports it. That costs nothing.

**Test.** `TestRootsThatWereNotOverwrittenAreReported` failed in all four ways.
