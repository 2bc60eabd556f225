# A reader's page lacked rounds that were never written, and named no gap

## How it showed

A tester of the clients found it, with real programs. A nearly full disk took the outbox, but no page of posts. After a restart nine rounds were missing.
A crash soon after a long break lost four in the same way.

## Cause

A gap was noted only where the client had [skipped rounds](bug-83-reader-gap.md). After a restart it goes on from its outbox, which may be ahead of the posts on disk. A failed write was not tried again.

## Fix

The kept posts now say how far they have got, and a gap is whatever lies between that and the next round. A page that could not be written is tried again with each round, before any later page.

## Cost

A reader now writes a page of 256 KB in every round, even in one without posts. After the upgrade, its page may once name rounds as missed that had no posts.

## Test

`TestRoundsThatWereNeverWrittenAreNamedOrWrittenLater` and `TestRoundsWithoutPostsTakeNoRoomAndAreNoGap` fail without the fix.
