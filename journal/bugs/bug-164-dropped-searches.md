# One server could hide posts from a reader who came back

## How it showed

A tester of the clients found it, with real programs. One server withheld a post in each of 39 rounds. Two readers that had been away came back through it, and kept 7 and 2 notices for good.

## Cause

A client searched for the texts of 16 rounds at most, and dropped the oldest search. Since [bug 83](bug-83-reader-gap.md)'s fix it fetches many rounds at once.

## Fix

Further searches wait for a place. A waiting search keeps only its round's number, so 20,000 can wait.

## Cost

A round whose text no server has holds its place for about 31 periods, and can delay those that wait. A restart still ended all searches, until [bug 268](bug-268-searches-after-a-restart.md).

## Test

`TestNoSearchIsDroppedForLaterOnes` fails without the fix.
