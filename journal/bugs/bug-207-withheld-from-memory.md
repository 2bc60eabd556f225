# A post that was withheld during read errors could still be sent from memory

## How it showed

A tester of [bug 175](bug-175-erased-unread.md)'s fix found it by reading, and the test below showed it. It was not shown with real programs.

## Cause

A listed round that cannot be read is kept from readers. But the archive's revision stayed the same, so the clients' port went on sending its own copy of a recent round.
A download that had begun also went on, once the disk recovered.

## Fix

Keeping a round from readers raises the revision, and `ReadAt` refuses that round.

## Cost

None.

## Test

`TestWithholdingAnUnreadableRoundEndsItsCopiesAndDownloads` fails without the fix.
