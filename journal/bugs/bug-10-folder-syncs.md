# Some names were relied on before they were synced

## How it showed

The review of b1f8cdc found it.

It was found by reading, and no power cut has shown it. On ext4, a later sync of the file saves its name too. POSIX does not promise that.

1. After CometBFT rotated its write-ahead log, votes went into a new file whose name was not synced.
2. `durable.MkdirAll` returned at once for a folder that existed. Another goroutine might have made it, and not yet synced it.
3. A process that was killed between a rename and its sync left a name that the next process trusted. That could be a segment of the log, or `federation.toml`.

## Cause

Each took "I can see it" to mean "it is on disk".

## Fix

`durable.Lock` now syncs every file and folder in the folder that it claims. Servers, mirrors and clients all claim their folder first, so nothing that a killed process left is trusted unsynced. A server syncs its home folder too.

`MkdirAll` remembers the folders that it has begun to make, and syncs such a folder's name for every caller.

The write-ahead log is in the file of bug 3.

## Cost

One sync for each file at a start. A server has a few dozen files. It was not timed.

## Test

`TestLockSyncsWhatAKilledOwnerLeft` and `TestAFolderThatExistsIsStillSyncedIfItsMakerDidNotGetThatFar` watch the syncs. The sync of the home folder has no test of its own.
`TestPowerCuts` cuts the power of seven real servers, on disks that keep only what was synced. It passed before the fix too.
