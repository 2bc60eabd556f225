# A post that was cancelled just after a sleep was published

## How it showed

A tester of the clients found it, with real programs. The sleep was a stopped process whose monotonic clock lost that time. No real laptop was tried.
The page offered Cancel, and the owner pressed it 2 s after waking. The post was published 31 times in 64.

## Cause

The client still had a cut-off from before the sleep. The page compared with it by the monotonic clock, so it seemed still to come. Cancelling compared by the date, so it seemed past.
The cancellation was therefore [not made final](bug-156-cancel-offline.md), and the next round overruled it.

## Fix

Both compare by the monotonic clock.

## Cost

None.

## Test

`TestAPostThatIsCancelledJustAfterASleepStaysOut` failed before the fix.

A tester of the fix ran the first case again. Cancel was pressed 24 times after a sleep, and no such post was published.
