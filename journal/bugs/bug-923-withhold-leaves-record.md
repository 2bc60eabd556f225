# `withhold` said "erased here" and left the unsigned record

A model that wrote none of the code found it on the real programs. A server was killed just after it archived a round, so `data/rounds/N/record` still had the texts.
The disk failed when `withhold` looked that file up. The command succeeded, and the text stayed.

## Cause

`shred` took a failed `Lstat` for "no such file". Files of roots were erased by the same function.

## Fix

It fails unless the file is known to be absent. There is no cost.

## Test

`TestARoundThatCannotBeLookedAtIsNeitherErasedNorCalledErased`.
