# A server that could not read its archive advised giving it up

## How it showed

A tester of [bug 175](bug-175-erased-unread.md)'s fix saw it with real programs. The disk failed reads for some seconds. The server said to move `data/` aside, and that its peers would rebuild it. The folder had the last copy of a text.

## Cause

Every error about the folder ended with that advice.

## Fix

The error says to mend the cause and start again. Moving the folder comes last, with what it gives up.

## Cost

None.

## Test

`TestAnUnusableFolderIsGivenUpOnlyLast` fails without the fix.
