# A failed write used up invitations in silence

Found by a model that wrote none of the code.

**How it showed.** `newsroom invite --count 20` to a full disk named only the file. All 20 counted as printed.

**Cause.** The range is recorded first, so that a crash repeats no number.

**Fix.** The error names the numbers, and says what to do. They are not given back, since a failed write may have landed.

**Cost.** None.

**Test.** `TestScripts/unprinted`.
