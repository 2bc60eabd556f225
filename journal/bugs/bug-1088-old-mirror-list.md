# The new `withhold` locks a mirror of cd2b45a out (open)

A model that wrote none of the code found it on the real programs. No fix was tried, for lack of time.

**Cause.** [Bug 990](bug-990-withhold-before-upgrade.md)'s check knows an old folder only by its log. A mirror and a moved home have none.

**Test.** `TestWithholdLeavesAnOldMirrorAListThatItCanRead`, marked `old-mirror-list`.
