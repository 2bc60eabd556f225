# Withholding cut off a damaged newest round

A model that wrote none of the code found it with the real programs, while it tried to break the fix of [bug 1346](bug-1346-flip-costs-last-copy.md).

**How it showed.** A server had the only copy of its newest round's texts, and withheld a post of an earlier round. One bit flipped in the newest round while it was stopped. After its start those texts were on no disk.

**Cause.** A start forgets a damaged newest round. Applying the list then cut the file at the last sound round, before any text could be salvaged.

**Fix.** The cut waits until that round has been fetched again, unless the list names it or a later one. Those cases are part of `damaged-withheld`.

**Cost.** None. The tester's script now passes, but nobody has tried to break this fix.

**Tests.** `TestWithholdingFromAnEarlierRoundSparesAForgottenRoundsTexts` and `TestWithholdingFromAnEarlierRoundSparesAForgottenOne` failed before it.
