# `newsroom list` showed a stock that was never written

Found by a model that wrote none of the code. A test then showed it. It was not run with real programs.

**How it showed.** `newsroom stock` failed, and its serials were listed as a stock.

**Cause.** The stock was noted before its serials were reserved and its file was written.

**Fix.** It is noted last, under the same lock.

**Cost.** A failure or a crash just before the note leaves a real stock listed as single invitations. A failure says so.

**Test.** `TestOnlyAStockThatWasWrittenIsListed`.
