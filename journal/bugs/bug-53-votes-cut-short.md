# A file of votes that was cut short passed for a power cut

## How it showed

Those who made and reviewed the first fixes of the log found it.

It was found while [bug 50](bug-50-damaged-vote.md) was mended. A test cut a synced vote off the end of `engine/wal`, and the server noticed nothing.
It would have given the others only two seconds, and might then have contradicted that vote.

## Cause

An append that never finished leaves the same bytes. The mark outside the data folder had only the height of the last block.

## Fix

The mark also has the last step at which the server signed. The vote is synced first, then the mark, and only then does the signature leave.
So no crash leaves the mark ahead of the votes, and every vote that has left is marked. A vote that a restart takes up again is marked before the engine starts.

A server whose votes end before its mark names the damage, and is lost. That also catches an old copy of `data/` from the same height.

## Cost

Each signature takes two synced writes, where it took one. The time was not measured.

The mark's slots are 13 bytes longer. No released program has a mark. A mark in the earlier form is [taken over](bug-96-earlier-mark.md).

A server that cannot write its mark warns, and cannot tell, as before.

## Test

`TestVotesThatAreCutShortAreMissed` showed it. `TestOnlyACutBeforeAMarkedSignatureIsALoss` cuts the file at every byte, and allows no false alarm either.
