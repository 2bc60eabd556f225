# A withheld text was not overwritten in the unsigned record

## How it showed

The review of b1f8cdc found it.

After `withhold` said that a text was erased, the freed blocks of `data/rounds/N/record` still had it.

## Cause

Each server writes that file before the round is confirmed, and only deleted it afterwards.

## Fix

The file is overwritten when its round is erased, and when it is replaced after a restart. `withhold` does so too, for a server that was stopped before it had erased the round.
A review found two more paths: a half-written copy that a crash had left, and the erasure at the end of an era. Both overwrite now.
The kind of table plays no part. As with keys, overwriting does not reach snapshots or the spare blocks of flash memory.

## Cost

One more synced write in each round, as long as its posts. That was not measured.

## Test

`TestAWithheldTextIsOverwrittenInTheUnsignedRecordToo` and `TestAWithheldTextIsErasedFromTheUnsignedRecordOfAStoppedServer`.
`TestTextsAreOverwrittenAfterACrashAndAtTheEndOfAnEra` has the two later paths.
