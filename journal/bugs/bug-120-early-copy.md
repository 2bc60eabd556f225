# An early copy of a new outbox published its post twice

## How it showed

[Bug 82's fix](bug-82-deleted-outbox.md) caused it, and a reviewer of that fix showed it on real servers, four times of four. A client started without an outbox, was cut off, and was given a post.
Its folder was copied at once, and the copy published the post. The first client came back, and published it again.

## Cause

The first client disregards admissions to rounds that may have been open at its start. It took the copy's admission for the lost outbox's.

## Fix

The new outbox has a mark until its first header. A client that starts with a marked outbox makes no header for three periods.
Every round that the first client disregards has closed by then. So it believes any admission of the copy.

We did not hold back the new outbox's first write instead. A new post would then have been unsaved for those three periods.

## Cost

A client that is restarted between the loss of its outbox and its first round sits out three periods. The outbox has one more bit.

## Test

`TestAnEarlyCopyOfAnOutboxThatWasBegunAnewPublishesNothingTwice` failed before the fix. In `TestACopyOfAnOutboxThatWasBegunAnewIsFound` the copy now runs for three more rounds.
