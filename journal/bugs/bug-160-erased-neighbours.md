# Erasing one round during read errors erased the rest of the archive

## How it showed

A tester of the operator's tools found it, with real programs. Six servers withheld a post, and the seventh kept it. That server withheld another post, of another round.
Its disk failed every read for five seconds, and a reader asked for that round. The kept text was then on no disk, and `status` said "All is well".

## Cause

[Bug 90](bug-90-mended-away.md)'s fix still erased a round with a withheld post. Without index entries it erased all between the nearest sound ones, which was everything.

## Fix

It searches that range for the round itself, and spares the sound rounds around it. If the range cannot be read, it erases nothing and reports the error.

## Cost

A server does not start while both the index entry and the surroundings of a round with a withheld post are unreadable.

## Test

`TestErasingOneRoundWithoutItsIndexEntrySparesTheOthers` fails without the fix.
