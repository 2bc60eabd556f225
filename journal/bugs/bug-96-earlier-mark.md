# After an upgrade, one missing server stopped the other six

## How it showed

A tester of [bug 53](bug-53-votes-cut-short.md)'s fix upgraded seven real servers from the protocol `lanternwall/2`. One did not start, because its port was taken.
The other six said that they had lost their logs, and signed nothing while it was away.

## Cause

That fix made the mark's slots longer, and a mark in the earlier form counted as damaged. So all seven were lost at once. With no sound peer, a lost server needs all six others.

## Fix

A server reads both forms. An earlier mark gives its height, and no step. The next write replaces the whole file.

## Cost

Until its first signature after the upgrade, a server cannot tell if its votes were cut short. The earlier program never could.

## Test

`TestAMarkInTheEarlierFormIsTakenOver`.
