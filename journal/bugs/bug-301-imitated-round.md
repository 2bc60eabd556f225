# An imitated round can refuse a start

Open, and marked `imitated-round`.

## How it showed

It was a lead from [the repeated checks](../repeated-checks.md). `TestAnImitationAmongDamagedRoundsRefusesNoStart` shows it, with the imitation written straight into the archive's file.
Whether members can spell one out in real posts, between their lengths and nonces, was not tried.

## Cause

[Bug 220](bug-220-archive-of-a-later-era.md)'s search takes a round for one of a later era if its checkpoint is genuine for its number, and does not cover it. A member can copy a published checkpoint into a later round.
The search meets that copy only if the index is lost, and the copied round, the one with the copy, and all between them are damaged.

## Options

None was built. A sound round further on would refute the imitation, but there may be none. To ignore such rounds would bring back bug 220, which loses texts. This bug loses nothing: the start is refused, and the archive is unchanged.
