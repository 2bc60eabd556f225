# An earlier era's trail stopped an honest server as forked

## How it showed

A tester of [bug 54](bug-54-snapshot-of-a-fork.md)'s fix found it. After a change of era, three servers had the file `data/log/trail` of the era before put back.
An old copy of `data/` that is unpacked over the present one does that. A fourth server came back from an absence, and stopped for good with "there are two histories". There was only one.

One such server and two liars would do the same. The guide tells the operators of a forked federation to found a new one.

## Cause

Each era counts its blocks from 1. An entry's checksum covered the height, but not the era. So a server answered with the hash of another era's block.

## Fix

The checksum covers the log's chain ID too. An entry of another era, or another federation, now counts as absent.

## Cost

None. No released program has written a trail.

## Test

`TestATrailOfAnotherEraNamesNoBlock`. In the run with seven processes, the fourth server now catches up.
