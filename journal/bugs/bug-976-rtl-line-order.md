# The site showed two lines of Arabic in another order than the preview

Found by a model that wrote none of the code.

## How it showed

One line ended in a Latin name, and the next began with a number. The site swapped them.

## Cause

A line break is shown as an arrow, which has no direction. So both sides became one run from left to right.

## Fix

In a text with anything that runs from the right, each arrow is followed by the mark of the text's own direction. Real line breaks would let a post start a line that passes for ours.

## Cost

Three bytes for each such break, and the table of directions in the browser's program.

## Test

`TestALineBreakKeepsItsLinesApart`.
