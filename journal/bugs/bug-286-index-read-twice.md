# An index that came back could have a sound round overwritten

## How it showed

A tester of [bug 240's fix](bug-240-damaged-index-entry.md) found it by reading, and showed it in a test. It was not shown on the real programs.
A post of a damaged round is withheld while the index cannot be read. The index comes back just as a read of `rounds` fails. Erasing then overwrote the later rounds too.

## Cause

`locate` read the round's index entry twice. The first read failed, so it chose a wide part of the file. The second succeeded, and was taken to vouch for that part, which had not been searched.

## Fix

An entry vouches only for the part that it names itself.

## Cost

None.

## Test

`TestAnIndexThatComesBackVouchesForNoWiderPart` failed before the fix.
