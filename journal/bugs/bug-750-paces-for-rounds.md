# With long rounds, a disk kept the roots of ten published rounds

**How it showed.** By reading the change that let a round last a day. It turned some forty uses of the period into the pace, which is 30 s at most.
That is right for a wait. It is wrong where the period is used to count the rounds in an hour, and two uses were of that kind.

| at a period of a day | was | is |
| --- | --- | --- |
| a published round's roots stay on a server's disk | nine more days | they are overwritten at once |
| a front's certificate lasts (bug 751) | 91 to 120 days | 7 or 8 days |

The first is grave. Two liars lack one root of each client, and every other server has it. If they had kept the claims, one seized disk named every sender of nine past days.
The threat model promises that it opens only the open round. Neither bug showed at 30 s or less, and neither was released.

**Why no test saw it.** The tests of the store and of certificates pass in the life and the period themselves. The simulation allows ten rounds at any period.

**The fix** gives both the period again. The other uses of the pace were read, and are waits. A certificate could be shorter still, but a server may be two rounds behind its clients, and a removed front can begin no session anyway.

**The tests.** `TestTrapASeizedDiskOpensNoRoundOfOverAnHourAgo` and `TestAFrontIsCertifiedForFewLongRounds` go through the code that a server starts with.
