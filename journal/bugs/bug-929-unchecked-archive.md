# "All is well" and "has every round" were said of rounds that nobody had read

A model that wrote none of the code found it on the real programs. A server's archive got a hole while it was moved, in the last copy of a text. `status` said "All is well", on which the guide has the old disk erased.
A mirror with one damaged round likewise said that it had every round.

## Cause

A start read only the newest round. Older damage was known only once a reader met it.

## Fix

After each start, a server or mirror reads every round in the background, and mends what is damaged. Until it has finished, `status` and the mirror's log say how far it has got.

It checks checksums, and not signatures, since each round was verified before it was stored. Reading before the start would keep a server away for as long as its archive takes to read.

## Cost

The archive is read once for each start and era, on at most half a core. That was not timed with a large archive. Damage that comes later is still found only by a reader, or by the next start.

## Test

`TestTheCheckEndsOnlyOnceEveryRoundIsRead`, `TestTheCheckDoesNotGiveUpAWholeDisk`, `TestStatusSaysWhatItHasNotChecked` and `TestAMirrorMendsOldRoundsBeforeItSaysThatItHasEveryRound`.
`TestDamagedArchiveIsReported` did its damage before a start, which would mend it unseen. It does the same damage to the running server.
