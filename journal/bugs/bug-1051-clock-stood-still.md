# A clock that stood still left missed rounds uncounted

**Found by** a model that wrote none of the code, by reading. We reproduced it with a session and an outbox: a post that was written offline was not kept after 30 missed rounds.

**Cause.** The client took its clock to have been as wrong at the writing as it is now. A machine with no battery, or a paused virtual one, loses the time in which it was off. So those rounds seemed older than the post.

**Fix.** A round counts as closed no earlier than its record says.

**Cost.** With a clock that is always slow, a post that was written offline may be kept when it need not be.

**What has no fix** (`fast-at-writing`). A clock that was fast at the writing, and has lost that lead since, still excuses the rounds of that lead. The client was offline, so that clock is its only witness.
The folder has the same bytes as if the post had really been written at that later time, and such a post must go. Only keeping every post that was written offline, after any absence of 20 rounds, would cover both.

**Test.** `TestAClockThatStoodStillExcusesNoRound` failed before the fix.
`TestAClockThatWasFastExcusesNoRound` is marked as expected to fail. It passes with a clock that is right.
