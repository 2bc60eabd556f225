# On a slow disk, a post never left

Found by a model that wrote none of the code.

**How it showed.** Each sync took 1.1 s. The client was in every round, and its post was "held for a short time after a start or a sleep" without end.

**Cause.** The round's write is made inside a step. The next step was then late, which counted as a sleep and renewed the time to cancel.

**Fix.** A step's own time, up to a period, makes the next one no later.

**Cost.** A client that is frozen for under a period, in the middle of a step, gives no new time to cancel.

**Test.** `TestASlowWriteIsNotASleep`.
