# A read error at a start gave up the rounds beyond a short index

## How it showed

A tester of [bug 175](bug-175-erased-unread.md)'s fix showed it with real programs. Six servers withheld a post. The seventh had an index that was cut short, and its disk failed reads during a start.
It took the peers' copies of the later rounds, and never served the text again.

## Cause

A start that could not read its newest indexed round did not look beyond the index's end. The rounds there stayed in the file, but nothing pointed at them, and withholding did not reach them.

## Fix

Such a start now searches there too. It fails if it finds a round, or cannot read that part of the file. A later start that can read keeps every round.

## Cost

A start now fails while the disk can read neither the index's end nor the newest rounds. It also fails if the newest indexed round is unreadable, and a crash has left a whole or unreadable round after it.
If such sectors are bad for good, the operator must give up the archive, as the guide says.

## Test

`TestAReadErrorBeforeAShortIndexsEndCostsNoLaterText` fails without the fix.
