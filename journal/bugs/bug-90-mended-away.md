# A few seconds of read errors made the repair erase sound rounds

## How it showed

A tester of bug 44's fix found it. Six servers withheld two posts, and the seventh kept them. Its disk failed every read of the archive's index for five seconds, and one reader asked for one round.
The server then overwrote every round in `archive/rounds` with zeros. Both texts were gone for good, and `status` said "All is well". Errors in reading `rounds` lost the texts too.

## Cause

The repair took a read error for lasting damage. It replaced the round by a peer's copy that lacked the text, and erased the original.
Without an index entry it erases all between the sound entries on either side. No entry was sound.

## Fix

An unreadable round is replaced only by a copy that has every text which is not withheld here. A round with wrong bytes still takes any co-signed copy, but [keeps its unharmed texts](bug-1346-flip-costs-last-copy.md).
If more than 256 index entries around a round are unreadable, nothing is erased. The list of withheld posts is then not in force, and the server keeps trying.

The log no longer advises moving the archive aside when a round cannot be read.

## Cost

A round on a bad sector stays damaged while no peer has one of its texts, unless that post is withheld here. `status` says that a round is damaged, and the guide says how to give the text up.

A start or a change of the list still erased an unreadable round with a withheld post. [Its neighbours](bug-160-erased-neighbours.md) and [the round itself](bug-175-erased-unread.md) are now spared.
The newest rounds, which a start reads, were mended later: see [bug 155](bug-155-forgotten-rounds.md).

## Test

`TestAnUnreadableRoundIsNotReplacedByACopyWithFewerTexts` and `TestADiskThatHasGoneAwayIsNotOverwritten` failed before.
