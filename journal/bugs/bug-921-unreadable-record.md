# One read error erased a round's record

A model that wrote none of the code found it on the real programs. A server was killed when it had a round's unsigned record, and the other six withheld a post of that round.
At its next start the disk failed to read that file. The server archived the round without the text, and erased the file. No server had the text.

## Cause

`publishFromPeer` dropped the read's error. `eraseRounds` took a failed `Lstat` for "no record". `hasTexts` made the same mistake, which weakened the guard against voiding.

## Fix

While the record cannot be read, only a complete copy of the round is published. The log and `status` name the file. Erasing goes by the folder's listing, and fails if there is none.

## Cost

If the file never reads again, and no peer has every text, the server stays behind until its operator deletes the file.
Publishing the copy and filling it later would avoid that, but needs a second place where last copies are kept. It was not built.

## Test

`TestTrapAnUnreadableRecordIsNotGivenUpForACopyThatLacksAText` and `TestARoundThatCannotBeLookedAtIsNeitherErasedNorCalledErased`.
