# On a full disk, `post --cancel` said that no post was waiting

## How it showed

A tester of the clients found it, with a real full disk. The first `post --cancel` said that it could not write. The second said that there was nothing to cancel.
After a restart with room on the disk, the post was published.

## Cause

A cancelled post leaves the queue in memory before the write that takes it out of the folder. That write had failed.

## Fix

`Client.Waiting` lists the post as being cancelled until the write has succeeded. The command and the page go on saying so.

## Cost

None.

## Test

`TestAPostCountsAsWaitingUntilTheFolderHasLostIt` failed before the fix.

A tester of the fix ran the first case again. The second `post --cancel` said "cancelling" too, and so did the page after a reload. Once there was room, the page said "Cancelled".
A client that is stopped before then still publishes the post at its next start. That is why both say to leave it running.
