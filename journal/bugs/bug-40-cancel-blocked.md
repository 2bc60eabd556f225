# A frozen terminal kept a post from being cancelled, and `post` could wait for ever

## How it showed

The review of b1f8cdc found it.

1. The client's output was blocked, as after Ctrl-S. At the next change of condition, the page and `post --cancel` stopped answering.
2. `post --cancel` never ended if one of its posts had ended over ten minutes before the command came to it.

## Cause

1. The view printed its news while it held its lock.
2. The command watched its posts in turn, and the view forgets a post ten minutes after its end. A missing post was waited for.

## Fix

1. News is printed by a goroutine of its own. If 64 sentences wait, the oldest is dropped.
2. The command watches all its posts at once. For a post that is missing, it says that the outcome is forgotten, and fails. It never guesses "cancelled".

## Cost

With several posts, the lines of `post --cancel` can come in another order.

## Test

`TestAFrozenTerminalDoesNotKeepAPostFromBeingCancelled` and `TestWatchingAPostThatEndedLongAgoEnds` failed before the fix.
