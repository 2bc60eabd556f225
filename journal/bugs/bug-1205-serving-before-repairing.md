# A restored server said `serving` for a moment before `repairing`

**Found by** a model that wrote none of the code, once, on real servers in long rounds. An operator may rebuild the next server on that word.

**Cause,** by reading. The server stopped being `keyless` when the log had its new key, and became `repairing` only when it had signed that key for the round. Another task does that, a moment later.
The state also read those two facts in the wrong order.

**Fix.** It is repairing from when it finds its key lost. The state reads whether it lacks a key first.

**Cost.** In long rounds, a rebuilt server says `repairing` where it said `keyless`.

**Test.** `TestARebuiltServerSignsANewKeyOnlyInALongRound` fails without the first change. The order of the reads has no test, and the sighting was not repeated.
