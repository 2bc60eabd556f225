# A round that already lacked a text waited an hour to be mended

## How it showed

A tester suspected it, by reading. In a test, a round lacked a text that no peer had. Another of its texts was then wanted back with `withhold --undo`, or the round was damaged. Neither was fetched within ten seconds.

## Cause

The wait before a peer is asked again grows to an hour. It belonged to the round, whatever was wanted of it.

## Fix

The wait begins afresh when the round becomes damaged, or the number of its wanted texts changes.

## Cost

About a dozen more requests to each peer after such a change. Withholding one text and undoing another, between two looks at the round, leaves the wait as it was.

## Test

`TestARoundThatLacksMoreIsAskedForAtOnce` failed before the fix.
