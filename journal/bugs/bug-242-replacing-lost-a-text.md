# Replacing a server by the guide lost the last copy of a text

## How it showed

A tester of the operator's tools found it, on the real programs. Six servers withheld a post, and the seventh was replaced.
After a leaked key, the guide destroyed the old folder, and the text was on no disk. In a planned change without a mirror, the text stayed on a retired disk that nobody asked.
The newcomer's `status` said "All is well".

## Cause

Neither procedure carried the archive over. Nothing held up the operator while a text was missing.

## Fix

One rule now covers a move, a rebuild and a replacement: keep the old archive until the new server's `status` says "All is well".
`status` no longer says that while the server lacks a text that it does not withhold. It names the post, and says to keep the old disk. A retired server says the same.

The guide has a new procedure, which fetches texts from an old disk through two mirrors. It needs no key, and no trust in the old machine. The newcomer's mirror is no longer optional.

## Cost

A text that is lost for good keeps `status` from saying "All is well", until the operator withholds it.
`status` sees only a server's newest 100 gaps. A mirror's warning has no such limit.

A retired server still serves no rounds by itself. An operator who erases the archive against both warnings still loses the text.

## Test

A case of `TestAdvice` failed before the fix. Both procedures were played with seven processes, as the guide now has them, and kept the text.
