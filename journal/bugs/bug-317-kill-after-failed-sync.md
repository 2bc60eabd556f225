# A kill just after a failed sync left lost bytes in the cache

This is what [bug 283](bug-283-failed-sync-taken-for-saved.md) left open. It was found by reading.

## Cause

After a failed sync, Linux shows the lost writes from its cache, and the next sync succeeds. The process then drops that cache, unless it is killed first.

## Fix

Whoever locks a folder syncs each file in it, and now drops each file's cache too. So a start reads what the disk has.

## Cost

After a start or a change of era, the archive and the log are read from the disk again. That time was not measured. Only Linux has the fix.

## Test

`TestAFoldersNewOwnerReadsFromTheDisk` failed before the fix. It asks the kernel whether the file is cached. No failing disk was used.
