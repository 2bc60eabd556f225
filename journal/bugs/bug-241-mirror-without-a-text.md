# A mirror said that it had every round while it lacked a text

## How it showed

A tester of the operator's tools found it, on the real programs. Six servers withheld a post. The seventh was paused for 15 s, as its operator began to copy the archive with a mirror.
The mirror took the notice, and said that it had every round. The operator moved and erased the old disk, as [the guide said](bug-171-move-drops-archive.md). The text was on no disk.

## Cause

The mirror counted rounds, and did not look at the texts that it was still asking for.

## Fix

The mirror says those words only once it has every text that it does not withhold. Until then it warns, and keeps asking.

## Cost

If all seven servers withhold a post, a mirror warns instead, until its operator withholds the post too. It serves as before.

## Test

`TestAMirrorThatLacksATextDoesNotSayThatItHasEveryRound` failed before the fix. The tester's run now keeps the text.
