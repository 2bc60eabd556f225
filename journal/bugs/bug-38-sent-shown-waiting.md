# After a restart, a post that had left was shown as waiting

## How it showed

The review of b1f8cdc found it.

A post left, and the tab was reloaded before the round's record came. The page said "Waiting to leave", and offered Cancel, though the post was public.

## Cause

The page began every post of the queue at the step "queued". It ignored the mark that says that a post is in a round.

## Fix

Such a post now begins at the step "sent".

## Cost

None.

## Test

`TestAfterARestartThePageSaysThatAPostHasLeft` failed before the fix.
