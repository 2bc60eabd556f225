# A cancelled post came out after `changes` was deleted

## How it showed

A post was cancelled, the client was killed, and `changes` was damaged. The error said to delete that file. The post then came out.

## Cause

A cancellation is called lasting once it is in `changes`. A folder without that file looked like one that had never had it.

## Options

- **Write the whole outbox every 3 s.** There is then no second file. It writes 18 KB each time in place of 4 KB.
- **Keep all posts whenever a client with a page finds no `changes`.** A Go program that opens the same folder would still send them. A crash before the first save would keep posts for nothing.
- **Note in the outbox that `changes` exists.** Chosen.

## Fix

The outbox has a mark. Without the mark `changes` is not read, and nothing is reported on its strength. With the mark and no file, every post is kept, as `ChangesLost`.
The mark is set only after a `changes` has been written, and that only after an outbox. So a new `changes` cannot pass for the lost one before the posts are kept on disk.
The last write of a clean stop clears the mark. Damage is still an error, because it may have cost a post that was called saved.

## Cost

One more write of each file at a start, after a clean stop. A `changes` that is replaced by an older sound one is not noticed: that is a restored backup.

## Test

`TestACancelledPostStaysOutWhenTheChangesAreLost` and `TestChangesThatHeldNothingAreNotMissed`.
