# Withholding one post during read errors erased the other texts of its round

## How it showed

A tester of the fixes for [bug 155](bug-155-forgotten-rounds.md) and [bug 160](bug-160-erased-neighbours.md) showed it, with real programs. Six servers withheld one post of a round. The seventh kept it, and withheld another post of that round.
Its disk failed reads for some seconds, during a start or a change of its list. The kept text was then on no disk, in 3 runs of 3. Errors in the index alone were enough.

## Cause

Applying the list erased every listed round that it could not read. A start also erased the separate file of every listed round that it had forgotten.
The search beyond a lost index took a read error for the archive's end, so the later rounds were overwritten.

## Fix

Unreadable bytes are not erased while they may have a text that the archive wants. Such a round is served to nobody until it has been written again under the list, from the disk or from a peer.
If only its index entry is damaged, the round is mended from its own original. The file of a forgotten round loses only the listed texts.

A start fails if it cannot read what lies beyond the index's end.

## Cost

A withheld text stays on a failing disk, unserved, until its round is mended. If the sector is bad for good and no peer has another text of that round, the operator must withhold that post too.

A server does not start while a bad sector lies just beyond its index's end. The guide says how to give up the archive.

## Test

`TestWithholdingDuringReadErrorsCostsNoOtherText` and `TestAReadErrorBeyondALostIndexCostsNoText` fail without the fix.
`TestForgottenRoundsLeaveNoFileApart` expected a listed round's file to be erased whole. It now fetches that round too, and requires its other texts.
