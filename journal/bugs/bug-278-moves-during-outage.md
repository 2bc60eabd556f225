# A reader lost servers that moved during an outage

What this left is mended by [bug 1054](bug-1054-lost-movers.md).

## How it showed

A tester of [bug 257](bug-257-moves-after-an-outage.md)'s fix found it, with real programs. All seven servers stopped, and six came back at new addresses. `read --follow` went on through the seventh alone.
A minute later the seventh moved, and the reader stopped for good, 2 times in 2. With no outage it followed the moves.

## Cause

The outage had used up each server's search for new addresses. Bug 257's fix gave a server another search once it had not failed for 45 s. But an old address never stops failing.

## Fix

While three to six servers fail, a reader looks every 45 s. Rounds need five servers, so either nothing is published, or the reader's addresses are old. This rule replaces that of bug 257.

A reader still cannot follow if the last servers that it knows all move within 45 s of an outage or a search. Its owner must then fetch the federation's file again.

## Cost

While so many fail, each reader asks for seven small files every 45 s, and not every ten minutes. Two liars alone cannot cause that.

## Test

`TestAReaderFollowsServersThatMoveAsAnOutageEnds` failed before the fix. `TestAReaderHurriesOnlyWhileThreeServersFail` limits the number of requests.
In the first case, the real reader now follows, 2 times in 2.
