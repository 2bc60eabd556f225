# A retired server said "overwritten" after the overwriting had failed

This is what [bug 23](bug-23-retired-keys.md) left open. It was found by reading, and then shown with a limit on the size of files.

## Cause

`durable.Shred` ignored every failure to overwrite. The process that speaks to the operator is a later one, which could not have known anyway.

## Options

- Overwrite first, and replace the file afterwards. A crash in between leaves a home that cannot start.
- Keep a hard link to the old file, and try again at each start. Some file systems have no links.
- Note in the file `retired` that the work is unfinished, and empty it after success. This was chosen. It needs no write after the disk has failed, and it covers a crash too.

## Fix

While `retired` is not empty, the status says that the old keys could NOT be overwritten, and to wipe the disk. The server still restarts to clear its memory.
On Windows, where nothing is overwritten, it now always says so. That was not run.

## Cost

A crash just after the overwriting gives a false alarm. A server that retired at cd2b45a has an empty file, whatever happened then.
Sealing keys are still overwritten without a check, and no status says otherwise.

## Test

`TestAFailedOverwriteOfAKeyIsReported` failed before the fix.
