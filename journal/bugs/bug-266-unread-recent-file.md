# One read error at a start erased a reader's kept posts

## How it showed

A tester of the clients found it, with real programs. The disk failed to read `recent0` at one start. Every kept round but the newest was gone for good, and the page named no gap.

## Cause

A file that could not be read counted as corrupt, and was made anew.

## Fix

Only a file that is missing, or was read and found corrupt, is made anew. After any other error the client writes no `recent` file in that run, and keeps new posts in memory.
It logs the file's name, and what to do. The next sound start shows the old posts, and names the rounds of that run as a gap.

## Cost

In that run the page lacks the posts of the unread file. It names a gap for them only if they lie between others. A browser has no such log.

A file that stays unreadable no longer mends itself. Its owner must delete it, as the log says. Until then, new posts do not outlast a restart.

## Test

`TestAReadErrorAtAStartCostsNoKeptPost` fails without the fix. The tester's run now keeps every round.
