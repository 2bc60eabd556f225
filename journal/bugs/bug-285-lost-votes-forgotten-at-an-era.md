# A disk error at a change of era made a server forget that it had lost votes

## How it showed

A tester of [bug 243's fix](bug-243-disk-error-between-eras.md) found it, on the real programs. A server's log had the note that it has lost votes. At a change of era, the disk failed to remove a segment.
At its next try the server wrote itself `may-begin`. That lets it vote in the new era at once, though it may have voted there before it lost its data. No second vote was shown.

## Cause

Erasing the old log removed its files in any order. The note went, and a segment stayed. That looked like a log with all its votes. A crash could leave the same.

## Fix

The note is removed last, once the removal of every other file is synced.

## Cost

A few more syncs at a change of era.

## Test

`TestErasingALogForgetsItsLostVotesLast` failed before the fix. In the tester's run the server now gets no permit.
