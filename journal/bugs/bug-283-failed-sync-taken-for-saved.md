# A round whose sync had failed was taken for saved

## How it showed

A tester of [bug 243's fix](bug-243-disk-error-between-eras.md) found it, on the real programs. One server's data were on a FUSE file system whose write-back failed for a while.
The server could not store a round. Then the era changed, or the server was restarted. It now served the round, though its disk lacked it.
The six others withheld a post of that round. After a clean reboot of the seventh, nobody had the text.

## Cause

If a sync fails, Linux gives up the writes. It goes on showing them from its cache, and the next sync succeeds.
A retry in the same era wrote the bytes again. But a start read them from the cache, synced without effect, and gave them an index entry.
A start reads a round's spools and the log's newest segment in the same way.

## Fix

`durable.Sync` drops a file's cache when its sync fails. So every later reader sees what the disk has. The archive, the spools, the log and the start's own syncs go through it.

## Cost

After a failed sync, that file is read from the disk again. Only Linux has the fix. A process that is killed between the failure and the next system call leaves the cache as it is.

## Test

`TestARoundWhoseSyncFailedIsNotTakenForSaved` failed before the fix. It is skipped on a file system that lives in memory. The tester's two runs now keep the text.
The spools and the log were not shown to fail, and have no test of this.
