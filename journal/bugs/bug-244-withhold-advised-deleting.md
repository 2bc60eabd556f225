# `withhold` advised deleting the archive after a passing disk error

## How it showed

A tester of the operator's tools found it, on the real programs. One sync failed on a stopped server. `withhold` said to delete the archive, which would have destroyed every last copy.

## Cause

[Bug 208](bug-208-advice-to-give-up.md) mended that advice in the server, and not in this command.

## Fix

The error says to mend the cause and run the command again. Deleting comes last, with what it gives up.

## Cost

None.

## Test

`TestWithholdGivesUpAnArchiveOnlyLast` failed before the fix.
