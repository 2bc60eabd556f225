# An era's first two long rounds share their sealing keys (open)

It is the known issue `first-key`. Found by [the model that searched real disks](../attacking-the-programs.md). It was listed as a limit, with no proof.

**Cause.** An era's first two rounds get their terms at once, and both name each server's first key. So that key outlasts the first round by a whole round, which may be a day.

**What was weighed.** [Two fixes](../attacking-the-programs.md#the-first-sealing-key). Neither was built.

**Test.** `TestNoDiskOpensTheFirstDayOnceItHasEnded` is marked.
