# A reader lost servers that moved within ten minutes of an outage

## How it showed

A tester of the core found it, with real programs. The servers restarted, and then all seven moved in turn. `read --follow` stopped for good, 3 times in 3.

## Cause

A reader looks for new addresses once in ten minutes for each server that fails. The restart had used up all seven.

## Fix

At first, a server that had not failed for 45 s started afresh. That missed servers that move during their outage, so [bug 278's rule](bug-278-moves-during-outage.md) has replaced it.

## Cost

That of bug 278.

## Test

`TestAReaderFollowsServersThatMoveSoonAfterAnOutage` failed before the fix.

A tester of the fix ran the first case again, and the reader followed. It did with the later rule too.
The test shares `moveInTurn` with `TestAReaderFollowsServersThatMoveOneAfterAnother`. The tester found that older test as strict as before: with no outage, its script is the same.
