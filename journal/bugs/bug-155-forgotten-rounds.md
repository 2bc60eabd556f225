# A start overwrote sound rounds that it could not find or read

## How it showed

The review of b1f8cdc suspected the first case by reading, and the author of [bug 90](bug-90-mended-away.md)'s fix noted the second. The tests below showed both.

- The archive's index was lost or cut short. The rounds after its end were sound, but the server overwrote them with its peers' copies.
- The disk failed to read the newest rounds during a start, and then recovered. Those rounds were overwritten too.

A text that no peer had was then gone for good.

## Cause

Only the index said where the archive ended, and a round that could not be read counted as lost.

## Fix

A start looks beyond the index's end. It verifies each round that it finds there, and writes its entry again. The server's log says so.

A round that a start cannot read keeps its bytes and its entry. The peer's copy goes into a file apart. If that copy lacks a text, the original is read again whenever a peer is asked for it, and at each start.
An original is now overwritten only if this operator withholds one of its posts.

The files in `apart/` of rounds that are still forgotten were erased. Now each stays until its round is fetched, and gives that copy its texts. [Bug 175](bug-175-erased-unread.md) mended what withholding still erased.

## Cost

A start without its index verifies every round before it serves. At first the search ended at a round that was damaged too: see [bug 205](bug-205-index-and-round.md).

## Test

`TestALostIndexCostsNoText` and `TestAReadErrorAtTheStartCostsNoText` fail without the fix.
Three older tests expected a short index to lose rounds. Two now require that it loses none. `TestForgottenRoundsLeaveNoFileApart` also damages the round before, so that its round is still forgotten.
That test also failed until its files gave their texts.
