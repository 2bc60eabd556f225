# "It will never be published" became "Too late" on a reload

Found by a model that wrote none of the code.

## How it showed

With no server in reach, a post's round passed. Its owner cancelled it, and reloaded. The page then said that it might have left, and kept its text.

## Cause

A post that never left lost its "sent" mark only in memory. The file of changes saved the Cancel, but has no room for that mark.

## Fix

A recall marks the folder's outbox as outdated, with a post or without. The next save writes it whole before it reports any cancellation. A mark in the changes would have needed a new format.

## Cost

One more write of the outbox for each round that reaches no server, which is two at most in an outage. After a crash in the 3 s before that save, the page still says that the post may have left.

## Test

`TestACancelledPostThatNeverLeftStaysSoAfterACrash`.
