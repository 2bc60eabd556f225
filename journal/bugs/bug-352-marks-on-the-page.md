# The page published invisible marks

## How it showed

A text with U+200B and U+2060 looked clean at "Check it first", and was published with them. Such marks can show whose copy of a memo it was.
The page's search also folded text by a rule of its own, so it found other posts than the site's did.

## Fix

The script asks its client for the draft, which is `sanitize.Prepare`'s. It shows that text and what was changed, and posts just that text. The view prepares a post again, in case a caller skipped the check.
Only a program that asks to be told its rounds posts exact bytes: `post` has prepared them, and the drill compares them.

Posts and the query are folded by `sanitize.Fold`. A copy of both rules in JavaScript would have needed no request, but would drift.

## Cost

The question appears after one request to the client. Each key in the search field makes one too, so the field is off while the client is stopped. Replies with rounds are twice as long, inside the device.
Writing makes no request until the text seems too long, since it may then fit without its marks.

A request over 4 KB is now refused. It used to be cut, and the start of a text that is mostly marks would have fitted a post.

## Tests

`TestThePagePointsOutWhatNobodyCouldSee`, `TestAPostLosesItsHiddenMarksEvenUnchecked`, `TestThePageSearchesAsTheSiteDoes` and `TestBodiesAreNotReadWithoutEnd`.
