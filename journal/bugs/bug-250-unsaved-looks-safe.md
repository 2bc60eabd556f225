# The page stopped saying "Saving…" before a post was saved

## How it showed

A tester of the clients found it, in Chromium, with no fault. A post was written under 3 s before the cut-off. The page then said that it was about to leave. A reload lost it, 5 times in 5.
On a full disk the page and `post` said that an unsaved post "will go again by itself". A restart lost it.

## Cause

[Bug 111](bug-111-late-cancel.md)'s sentence replaced every earlier one. And a round that could not be written still reported a retry.

## Fix

A post that is not in the folder keeps the step "Saving…".

## Cost

None.

## Test

`TestThePageSaysWhenItIsTooLateToCancel` has a new case, and `TestAPostThatIsNotSavedIsNotSaidToGoAgain` has the full disk. Both failed before the fix.

A tester of the fix ran the first cases again, in Chromium. Seven late posts outlasted a reload or a killed browser, and each was published once.
On a full disk the page said "Saving…" for five rounds, and `post` reported no retry.
