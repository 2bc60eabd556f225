# A client was connected before its folder was whole

## How it showed

CI found it: in `TestInBrowsers`, both slots of `changes` had size 0 when the page said that it was connected. A reviewer found the cause by reading.

## Cause

The first save ran beside the first dial.

## Fix

`Run` finishes the first save, and then dials.

## Cost

A client with a page dials up to four writes later. `TestAutosavingDoesNotShowOnTheNetwork` compares traces to the nanosecond, so its other client starts that much later too.

## Test

`TestTheFirstSaveEndsBeforeTheFirstDial`. The failure in a browser was not reproduced.
