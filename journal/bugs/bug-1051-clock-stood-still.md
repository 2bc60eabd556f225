# A clock that stood still left missed rounds uncounted

**Found by** a model that wrote none of the code, by reading. We reproduced it with a session and an outbox: a post that was written offline was not kept after 30 missed rounds.

**Cause.** The client took its clock to have been as wrong at the writing as it is now. A machine with no battery, or a paused virtual one, loses the time in which it was off. So those rounds seemed older than the post.

**Fix.** A round counts as closed no earlier than its record says.

**Cost.** With a clock that is always slow, a post that was written offline may be kept when it need not be. A clock that was fast at the writing, and has lost that lead since, still excuses the rounds of that lead. Nothing in the folder can show that.

**Test.** `TestAClockThatStoodStillExcusesNoRound` failed before the fix.
