# A clock that jumped ahead and returned gave the door's day a second limit

**Found by** a model that wrote none of the code, by reading. A test then showed it.

**Cause.** A later day set the count to zero, and the count of the day that was left was lost. [Bug 1131](bug-1131-door-clock-returned.md) mended only the other direction.

**Fix.** `given.json` keeps the counts of the last three days that were left, in the optional field `left`. Each counts whenever the clock shows its day. A file without the field opens as before.

**Not chosen.** Adding the old count to the new one for good. A step back of one second across midnight would then shut the door for a whole day.

**Cost.** The file tells how many were given on three earlier days. A jump ahead still opens the later day's limit early, since it looks like midnight.

**Tests.** `TestAClockThatGoesAheadAndReturnsKeepsTheDaysCount` and `TestAClockThatStepsBackOverMidnightCostsTheNewDayNothing`.
