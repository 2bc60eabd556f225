# A clock that was set back kept a visitor away

Found by a model that wrote none of the code.

**How it showed.** In long rounds, the clock went back an hour after a visit. The client dialled nobody for that hour, and said that it was in the round.

**Cause.** The next visit is due by the federation's time. Only a server can correct that, and none may be dialled before the visit.

**Fix.** In long rounds a step back goes into the offset at once, since no sleep causes one. A step forward still looks like a sleep.

**Cost.** None.

**Test.** `TestAClockThatIsSetBackDoesNotPutOffTheNextVisit`.
