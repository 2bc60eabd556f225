# A reader's page showed part of a round, and a client said "stalled" for old trouble

## How it showed

The review of b1f8cdc found both.

1. A client was killed between the writes of two `recent` files. Its page then showed a round with 480 of its 1,000 posts. The oldest round was cut likewise whenever the ring wrapped.
2. While servers were restarted one at a time, a client said that the federation was stalled.

## Cause

1. The files did not say how many posts a round has.
2. A client remembered each server's trouble for over three periods. With a good entry it never heard that they had recovered.

## Fix

1. An entry with the number of posts comes before each round. A round with any other number is not shown, and is stored again if it is verified again.
   A file that a lost write should have replaced is passed over.
2. A client without a usable entry counts only the trouble that it has found since it last had one. That also holds for "unreachable" and for refusals.

## Cost

1. The format of the `recent` files has changed. Rounds from before have no count, so they are no longer shown. They are still on the bulletin.
   A round of over 22,000 posts of full length is not kept at all, where its end was kept before.
2. A client may say "stalled" a little later, once it has tried the servers again.

## Test

`TestAReaderKeepsNoPartOfARound` and `TestServersThatRestartInTurnAreNoStall` failed before. `TestNoLostWriteLeavesPartOfARound` loses every set of a round's writes.
`TestTheNewestPostsOutliveRestarts` demanded the end of a cut round. `TestTheNewestRoundsOutliveRestarts` replaces it, and demands every whole round that fits.
