# `verify` passed an altered file, and `read` passed over a fork

## How it showed

The review of b1f8cdc found it.

`verify` exited with 0 for a round with a second, unsigned list of posts, and for one with a false log signature.
`read` without `--follow` printed a round that was forged with retired keys, then the next era's round, and ended with no error.

Two more were found by reading. `verify` compared a round only with the one just before it in the file. And a reader that was served a forked federation file only told `OnError`, which `read` mutes.

## Cause

The check on JSON compared maps, in which the last of two equal keys wins. `verify` checked only the cosignatures. `read` never asked whether a round follows the last.

## Fix

- A round's JSON must have as many tokens as the round's own encoding, so no field can come twice.
- `verify` checks every signature. It compares all the subtrees that the rounds name, so their order does not matter.
- `read` checks that each round follows the last.
- A `bulletin.Reader` that has seen a forked file fails every call with `federation.ErrForked`. A mirror then stops copying, and still serves what it has.

## Cost

`verify` checks twice as many signatures, and keeps a few hundred bytes for each round. Neither was measured.
`Reader.Wait` has a second way to fail. Whoever has five keys of one era can now stop a reader, where before they could mislead it.
Two rounds with a gap between them may share no subtree. `verify` cannot compare those, and the guide says so.

## Test

`TestVerifyRefusesAnAlteredFile`, `TestJSONWithAFieldTwiceIsRefused`, `TestVerifyTakesOneHistoryInAnyOrder`, `TestReadingOnIntoALaterEraShowsAFork` and `TestAReaderStopsAtAForkOfTheFederationsFile`.
No test has a mirror meet a forked file while it runs.
