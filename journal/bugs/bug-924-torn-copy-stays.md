# A torn copy of a withheld post stayed on the disk

A model that wrote none of the code found it on the real programs. A crash tore round N in `archive/rounds`, and one read of round N-1 failed at the next start.
A post of round N was later withheld. The command said "erased here", and the text stayed for good.

## Cause

`passUnread` put the file's end after the torn bytes, so round N was written again beyond them. Erasing and its check looked only where the index pointed.

## Fix

That start overwrites what follows the last sound round, once it has read all of it. A round's part of the file also begins where the round before ends, which covers archives that have such a copy already.

Writing the next round over the torn bytes was rejected. An index entry that becomes readable again might then claim a part of that round.

## Cost

One more read of the index for each erasure. In an older archive, corrupt copies of rounds after N are erased only with a post of round N.

## Test

`TestATornCopyBehindAnUnreadableRoundIsOverwritten` and `TestWithholdingErasesATornCopyThatNoEntryClaims`.
