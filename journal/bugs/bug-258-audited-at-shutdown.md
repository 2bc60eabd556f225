# A server that was stopping could audit a round that repeats a post

## How it showed

A tester of the core suspected it, by reading. A test of one server then showed it. It was not shown with real programs.

## Cause

A server that finds a second copy's header in a round [waits, and does not say Audited](bug-180-copies-beside-absent.md). A shutdown ended that wait too, and the server went on to say it.
That could have been the fifth Audited.

## Fix

The server gives up the audit if it is stopping.

## Cost

None.

## Test

`TestAShutdownDoesNotAuditARoundWithACopy` failed before the fix.
