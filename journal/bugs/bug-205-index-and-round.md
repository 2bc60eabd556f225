# A lost index and one damaged round cost the texts of all later rounds

## How it showed

It was the known issue `index-and-round`, left by [bug 155](bug-155-forgotten-rounds.md). A tester of that fix showed it with real programs.
Six servers withheld a post. The seventh lost its index, and one bit of round 0. After its start the text was on no disk.

## Cause

The search beyond the index's end stopped at the first round that it could not verify. The later rounds were overwritten by the peers' copies.

## Fix

The search goes byte by byte to the next co-signed round. The rounds that it passes over get no index entry. They are wanted, and are mended like any damaged round.
A damaged file in `apart/` does not end the search either.

## Cost

A post can imitate the start of a record, but is too short to hold a co-signed round. Each imitation in a damaged round costs one checksum of at most 24.5 MB.
So a round that is full of them can slow one start by many minutes, if that round is damaged and the index is lost. A tighter bound would have to give up texts, or refuse to start.

A text of the damaged round itself is still lost, if no peer has it.

## Test

`TestALostIndexAndOneDamagedRoundCostNoOtherRoundsText` and `TestReindexingGoesOnPastDamage` fail without the fix. The first now also mends the damaged round, which is no longer forgotten.
`TestTheSearchTakesOnlyALaterCosignedRound` tries imitations, and the edges of the search's blocks.
