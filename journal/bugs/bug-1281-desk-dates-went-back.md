# After a moment of wrong clocks, a desk's searches by date stayed wrong

**Found by** a model that wrote none of the code. Three servers' clocks were a year ahead for 10 s. Every later post was then missing from `on:` its own date, and found by `after:` a date to come. `--reindex` did not help.

**Cause.** The index took dates never to go back, though the protocol allows it. It filed each round under the latest day so far.

**Fix.** The index has *stretches*: rounds that follow each other and have one date. A range of dates is the stretches that lie in it. Other users of a round's date only show it, or compare the newest with the clock.

**Cost.** Each search reads the list of stretches, which has a row a day. The index has a new format, so each desk makes it again once. A repeated text can come up as new in each stretch of a day.

**Test.** `TestEveryAnswerIsRightWhereDatesGoBack` failed before the fix. The plain scan that it is compared with now also folds a text's copies by stretch, which is the same where dates rise.
