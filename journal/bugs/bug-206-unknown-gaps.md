# A round that was unreadable at a start never asked for its missing texts

## How it showed

A tester of [bug 175](bug-175-erased-unread.md)'s fix suspected it, and the test below showed it. Once the file in `apart/` could be read again, the round counted as whole. `status` listed none of its gaps.

## Cause

Only a start or a rewrite recorded a round's gaps. Any later read that succeeded took the round off the wanted list.

## Fix

Such a round stays wanted until it has been written again, like one that was unreadable when the list changed.

## Cost

It is not served until one peer has answered for it, or until the next start.

## Test

`TestAFileUnreadAtTheStartStillWantsItsTexts` fails without the fix.
