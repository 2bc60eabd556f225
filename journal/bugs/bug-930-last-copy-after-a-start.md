# After a start, `status` left out a last copy

A model that wrote none of the code found it on the real programs. For a period after a restart, the only holder of a text said "All is well", and did not name that text.

## Cause

The server slept a period before it first asked its peers what they lack. A peer that had not been heard counted as lacking nothing.

## Fix

A peer is asked as soon as it connects, and again when `status` finds that it has logged a withholding since its report. Until it answers, `status` says so, and not "All is well".
A peer that is still fetching a round does not count as having its texts.

Asking every peer for each `status` was rejected, because one paused peer would hold up every answer.

## Cost

One more request for each connection. The first `status` after a peer's withholding may say to look again. A withholding that has not reached the log is still seen up to a period late.

## Test

`TestStatusSaysWhatItHasNotChecked`, and rows of `TestAdvice` and `TestStatusNamesLastCopies`.

The first fix held a mutex through each request. A wait for a mutex stops a virtual clock, so two scenarios with outages hung in CI. Requests are numbered instead.
