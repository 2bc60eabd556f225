# Withholding one post erased the sound rounds before it

## How it showed

A tester of the clients found it, with real programs. One bit of an old round had rotted on one server. Its index was unreadable for five seconds, while a post of a later round was withheld.
The sound rounds in between became zeros. One of them had the last copy of a text.

## Cause

Without the index, the archive walked from round to round, and could not pass the rotted one. It then took everything from there on for the withheld round.

## Fix

[Bug 240](bug-240-damaged-index-entry.md)'s fix mends this too. Erasing searches byte by byte, and leaves out every other sound round.

## Cost

None beyond that fix's.

## Test

`TestWithholdingSparesTheRoundsAfterARottedOne` fails without that fix. The tester's run now keeps the text, twice in two tries.
