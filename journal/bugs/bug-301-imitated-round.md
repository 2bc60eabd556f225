# An imitated round could refuse a start

## How it showed

It was a lead from [the repeated checks](../repeated-checks.md). `TestAnImitationAmongDamagedRoundsRefusesNoStart` shows it, with the imitation written straight into the archive's file.
Whether members can spell one out in real posts, between their lengths and nonces, was not tried.

## Cause

[Bug 220](bug-220-archive-of-a-later-era.md)'s search takes a round for one of a later era if its checkpoint is genuine for its number, and does not cover it. A member can copy a published checkpoint into a later round.
The search meets that copy only if the index is lost, and the copied round, the one with the copy, and all between them are damaged.

## Fix

Before an era's first round is written, the archive syncs that era's number to `rounds.era`, with a version and a checksum. The search believes in a later era only if that file names one, or is missing, damaged or unreadable.
An archive from an older program opens as before, and gets the file with its next round.

A sound round further on would refute the imitation too, but there may be none. To ignore such rounds would bring back bug 220, which loses texts.
A reader feared that an imitation also ended the search on which erasing relies. It does not: `locate` steps over it.

## Cost

One write in each era. If that file is lost together with the index, the imitation refuses the start as before, and nothing is lost.
Bug 220 returns if `rounds.era` alone is put back from an earlier era, the index is lost, and the federation's file is old too.

## Tests

The test above failed before the fix. `TestRoundsOfALaterEraAreKeptWithoutASoundEraFile` and `TestAnOlderArchiveGetsItsEraFileBeforeItsNextRound` have the old format and the damage.
