# The page said "Cancelling", and would have closed without asking

Found by a run of CI.

## How it showed

`TestInBrowsers/closing_too_soon` failed now and then.

## Cause

The view joined three separate reads of the client with steps that events brought later. A cancelled post had left the queue before its event came. With neither a hold nor a last step, the page kept its old sentence, and saw nothing unsaved.

## Fix

`Client.Snapshot` returns the status, the queue and the events that are still on their way, under one lock. The view takes account of those events first, and knows them by their serial when they arrive. The page never keeps an old sentence, and asks whenever it says "Cancelling".

The queue alone would not do: `post` prints every step, and the queue forgets a post that has ended.

## Cost

One more method, and one more field in an event.

## Test

`TestWhatIsSaidOfAPostWaitsForNoEvent` holds back every event.
