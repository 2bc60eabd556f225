# An entry could time the page's drawing

What this left is mended by [bug 1223](bug-1223-ticks-had-the-posts.md).

## How it showed

By reading. Each of the client's events woke the page, and only a round with a post has a receipt to show. The entry chooses when that receipt arrives, and can time what the client does next.

## The measurement

`TestTimingTheDrawing` runs the view and Chromium on one core. It gives the view a receipt, or nothing, and adds up the delays of an echo on loopback in the same process.
That flatters the entry, which has a noisy line and no such echo. The figure is how often the round with the post had the longer delay, of a pair. A guess gets 50%.
Each run had 170 receipts, so the standard error is about 4 points.

| Design | 50 ms after the receipt | 1.1 s after it | 60 ms after the next tick | Delay in 1.1 s, without a post and with |
| --- | --- | --- | --- | --- |
| Wake the page at each event | 100% | 95% | | 6.5 and 20.0 ms |
| Send the state once a second, and draw the countdown with it | 51% | 69% | 76% | 12.4 and 15.0 ms |
| That, and shift and recolour the page at each tick | 46% | 58% | 59% | 14.9 and 15.3 ms |
| That, but only recolour it (chosen; three runs) | 45% to 50% | 49% to 55% | 52% to 60% | 14.3 to 15.0, and 14.0 to 14.9 ms |

First runs of 120, beside a compiler, gave 92% and 85% for the old design, and 51% and 68% for the tick alone.

A later run of 600 gave 49%, 50% and 50% for the chosen design, with a standard error of 2.4 points. Its host was crowded, which adds noise.
The work still depended on a post. [Bug 1223](bug-1223-ticks-had-the-posts.md) has since replaced the fix below.

We had guessed that the tick would be enough. It only moves the work to a moment that the entry can learn. A new sentence moves everything below it, and the browser paints all that again.
Shifting the page by a fiftieth of a pixel gained nothing over recolouring it, and could make a line of text jump.

## Fix

The state goes to the page at every tick, changed or not. Only the owner's own actions are answered sooner. Each tick changes the page's colours by a thousandth.

## Cost

An open page takes about 8 ms more of a core each second. A phone's battery was not measured. News is up to a second late, so Cancel can be on offer for a second after the cut-off. The countdown rounds down for that reason.

A little remains, and an entry can add it up over a post's retries. The view still does some microseconds of work as a receipt arrives, and each tick has a little more to do while a post is listed.

## Tests

`TestNoEventWakesThePage` and `TestTheOwnerIsAnsweredAtOnceAndTheTickStays`.
