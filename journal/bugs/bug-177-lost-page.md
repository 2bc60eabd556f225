# A damaged file of a reader's posts left a hole that the page did not name

## How it showed

A tester of [bug 157](bug-157-unwritten-rounds.md)'s fix followed this lead, and the test below showed it. A damaged `recent` file was made anew, and its rounds vanished from between the others.

## Cause

A gap was noted only after the newest kept round.

## Fix

Reading the ring names a gap wherever a page is missing between two kept rounds.

## Cost

The gap may include rounds that had no posts. If the oldest page is lost, the kept posts simply begin later.

## Test

`TestALostPageLeavesAGap` fails without the fix.
