# `withhold` called a text erased that only the cache had lost

## How it showed

A tester of [bug 245's fix](bug-245-unread-text-called-erased.md) found it, on the real programs. The write-back of `rounds` failed for a second, on a running server.
`withhold` said that the post was erased. The text stayed on the disk after that had recovered. So it did when the command was run again on the stopped server.

## Cause

The command read the zeros from the kernel's cache, and did not wait for their sync. That sync failed.
Each retry then saw zeros too, and wrote nothing. See [bug 283](bug-283-failed-sync-taken-for-saved.md).

## Fix

A failed sync drops the cache, so a retry sees the text and overwrites it. The command syncs the file itself, and then reads the zeros again.

## Cost

One more sync for each command.

## Test

`TestZerosWhoseSyncFailedDoNotCountAsErased` failed before the fix. In the tester's run the command now fails while the disk does, and the server erases the text afterwards.
`TestZerosThatCannotBeSyncedDoNotCountAsErased` fails without the command's own sync.
