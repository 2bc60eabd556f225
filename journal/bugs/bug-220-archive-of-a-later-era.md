# A start with an old federation file overwrote the rounds of later eras

## How it showed

A reviewer of [bug 155](bug-155-forgotten-rounds.md)'s fix suspected it, by reading. A test then showed it.
An archive had lost its index, and was opened with a `federation.toml` from an earlier era. The later rounds were overwritten by the peers' copies. A text that no peer had was gone.

A server must also have lost its log and `data/era.toml` for that. A mirror must have lost its own copy of the file.

## Cause

The search beyond the index's end took a round that it could not verify for damage. With a sound index, the same start was refused.

## Fix

The start is refused if that search finds a round of a later era. The error says to copy a newer `federation.toml`.
Such a round has a checkpoint for its own number that three known servers have signed, and that does not cover it by the known era's rules.

A checksum alone would not do. Members can fill a round with what looks like another, and a crash that tore that round would then keep the server from starting.

## Cost

Such a start needs its operator. An era in which fewer than three signers are known is not recognised. But the era before it is found first, unless all of its rounds are damaged too.

## Test

`TestAnOldFederationFileAndALostIndexCostNoRound` failed before the fix. `TestNoImitationPassesForARoundOfALaterEra` has the imitations.
