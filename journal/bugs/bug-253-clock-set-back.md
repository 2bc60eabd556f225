# Putting wrong clocks right could stop the log for as long as they had been wrong

## How it showed

A tester of the core found it, with seven real servers whose wall clocks were changed from outside. The clocks were ahead, and were then all set back.
After steps of a day or more, 2 of 3 corrections left every server at `log-stalled` until a restart. After steps of 17 s, 3 of 17 stopped the log for that long.

## Cause

CometBFT works out the pause before a height from two readings of the wall clock. A step between them goes into the timer.
Our tests and drills skew only the clock that the server gives to its own parts, so they could not see it.

## Fix

Our timer cuts those pauses to the 300 ms that they are meant to last at most.

## Cost

None.

## Test

`TestAClockThatIsSetBackDoesNotDelayTheNextHeight` failed before the fix. With this fix the tester saw no stop in 50 steps.
