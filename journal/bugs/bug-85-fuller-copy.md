# A reader kept a notice after it had a fuller copy of the round

## How it showed

A tester suspected it by reading, and the test below showed it. A reader that restarted just after a withheld copy kept the notice, though it then got the whole round.

## Cause

`Ring.Add` ignored a round that it had. No search began, since the new copy lacked nothing.

## Fix

`Ring.Add` takes the missing texts from such a copy.

## Cost

None. A restart still ended the search for an older text, until [bug 268](bug-268-searches-after-a-restart.md).

## Test

`TestAFullerCopyOfAKeptRoundFillsIt`.
