# A retired server's front holds callers for 15 s (open)

**Found by** a model that wrote none of the code, with the real programs. Our test measured 14.9 s.

**Cause.** At the end of an era a front keeps its ports open, so that callers [wait for the next](bug-1240-era-gap.md). Its server's farewell names only that era's number, so the front cannot tell that no link will follow.
It happens once, and the clients that it held have already been told of the new era. Stopping the front ends it.

Nothing was built. These were judged from the code:

| Option | Why not |
| --- | --- |
| The farewell says whether the server stays | That is the fix. It changes the protocol, and so waits for the next version |
| A retiring server bids its fronts no farewell | Their clients would take the end of the era for a crash, which is worse |
| The front asks its server's port for clients | It may share that port, and would wait for itself |
| A retired server keeps its port for peers open, to refuse the front | One more open port on every retired server, for months |

**Test.** `TestTheFrontOfARetiredServerHoldsNoCaller`, marked as `retired-front`.
