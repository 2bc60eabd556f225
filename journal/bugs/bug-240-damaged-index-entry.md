# A damaged index entry cost the last copy of a text

## How it showed

A tester of the operator's tools found it, on the real programs. Six servers withheld a post. One bit flipped in the seventh's index entry for that round.
That server then stored a peer's copy with the notice, and nobody served the text. When its operator withheld another post of the round, the text was on no disk.

## Cause

There were three ways to find a round's original copy. Taking texts from it went only by the index entry. Erasing it searched the file, and so found what the other had missed.

The test showed a second case. Beside a round whose bytes were damaged too, erasing also overwrote sound neighbours that had no index entry.

## Fix

One function, `locate`, finds the original copy for taking texts and for erasing. So nothing is erased that was not searched. It searches byte by byte, and leaves out every other sound round.
Mending takes the original's texts before it stores a peer's copy. A server that an earlier version left with the notice takes the text back at its next start.

## Cost

A start searches the erased place of each round with a withheld post. That was not measured.

`withhold` checks the disk without the federation's file, so it cannot search that way. Beside a damaged neighbour and a damaged index, it may say that an erased text is not erased.

## Test

`TestADamagedIndexCostsNoTextOfASoundRound` and `TestWithholdingFromADamagedFileSparesAnUnreadOriginal` failed before the fix. The tester's two runs now keep the text.

Two older tests asked that a round stay wanted while only its index entry is unreadable. They now ask that it be served whole at once.
They are `TestAnUnreadableRoundIsNotReplacedByACopyWithFewerTexts` and `TestAReadErrorAtTheStartCostsNoText`.
