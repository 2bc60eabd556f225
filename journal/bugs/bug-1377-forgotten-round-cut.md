# Withholding cuts off a damaged newest round (open)

It is the known issue `forgotten-round-cut`. A model that wrote none of the code found it with the real programs, while it tried to break the fix of [bug 1346](bug-1346-flip-costs-last-copy.md).

**How it showed.** A server had the only copy of its newest round's texts, and withheld a post of an earlier round. One bit flipped in the newest round while it was stopped. After its start those texts were on no disk.

**Cause,** by reading. A start forgets a damaged newest round. Applying the list then cuts the file at the last sound round, before any text can be salvaged.

**To try.** Have the start move a forgotten round's bytes to a file of their own. There was no time to try it.

**Test.** `TestWithholdingFromAnEarlierRoundSparesAForgottenRoundsTexts` is marked. It passes with nothing withheld.
