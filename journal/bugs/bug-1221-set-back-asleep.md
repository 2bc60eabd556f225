# A clock that was set back during a sleep made a visit late

Found by a model that wrote none of the code, in a unit test of [bug 877](bug-877-visit-clock-set-back.md)'s fix. It is mended in the program on Linux, and is the limit `set-back-asleep` elsewhere.

**How it showed.** After a sleep of 50 minutes in which the clock was set back, a visit was 31 to 52 minutes late.

**Cause.** The monotonic clock stops in a sleep, so the client saw only the sleep less the step.

**Fix.** Linux says how long the machine has slept, and nobody can set that. What the wall clock lacks of the sleep goes into the offset. A sleep that the step hid entirely is now seen too, and gives its time to cancel.

**What is left.** A browser has no clock that is sure to count sleep and cannot be set. A sleep of 50 minutes with a step of 20 gives the same readings as a sleep of 30. With a step of 50 it gives the same as nothing at all, so even dialling at every wake would miss it.
Dialling then would also show servers when the owner is at the machine, which [long rounds](../../docs/long-rounds.md#visits) promise to hide. Other systems may have such a clock, but we could not try one.

**Cost.** Six readings of a clock in each step.

**Test.** `TestAClockThatIsSetBackDuringASleepDoesNotPutOffTheNextVisit`. Its first case failed without the fix, and its second is marked. No real machine was put to sleep.
