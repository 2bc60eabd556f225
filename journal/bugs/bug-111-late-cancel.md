# The page offered a Cancel that could not work

## How it showed

The review of b1f8cdc suspected it, by reading. Between a cut-off and the upload, up to 9 s, the page said "Waiting" and offered Cancel. In a test, a post that was cancelled then was published.
The page also offered Cancel for a post that had left.

## Cause

A round takes a post that is cancelled after its cut-off, so that the time of an upload shows nothing. But the page learnt of the round only when the submission was built.

## Fix

`Client.Leaving` makes the round's choice on a copy of the outbox. The page says of that post that its round has begun.
For that post, and for one that has left, the button says what it still does: it stops a second try.

Nothing new is sent or written. The page was already told of each cut-off, and the choice takes the same steps with a post or without.

## Cost

Two new sentences, and one more pass over the outbox for each state of the page.
A crowded round draws its posts only as it is built, and a client may sit a round out. The page then says "too late" for some seconds, of a post that stays. The button still cancels it.

## Test

`TestThePageOffersCancelJustWhileItWorks` cancels two posts at thirteen moments of a period. `TestThePageSaysWhenItIsTooLateToCancel` has the words, in a browser.
