# After the servers' clocks were put right, visitors stayed away until the false date

Found by a model that wrote none of the code, on the real programs.

**How it showed.** In long rounds, three servers' clocks were a day ahead for one visit. Clients that kept running were in no round after that, and said that they were in one. A restart mended it.

**Cause.** The time to return is the federation's. The client came back on time, and the first three Statuses corrected its offset. That put the same time a day ahead again, so it hung up.
The terms of the round that it had been in were as far ahead, so it would also have taken that round for still filling.

**Fix.** A visit's times are dropped when the next visit begins. A client that has come back leaves again for the same round only if three servers say that it is unpublished, as when its own clock has jumped.
No visit ends for a round whose end is over a round's length away. The client then stays connected until records bring sound terms.

The only other times that a session keeps by the federation's clock are in the terms of its two pending rounds. Records replace those, and a client that is connected gets records whatever its clock says.

**Cost.** While the servers put their time right, a visitor stays connected.

**Tests.** `TestAVisitorComesBackAfterTheServersClocksArePutRight` failed without the fix. `TestAVisitorWhoseOwnClockJumpsAheadHangsUpAgain` keeps what held before.
