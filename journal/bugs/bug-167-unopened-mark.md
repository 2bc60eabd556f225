# A mark that could not be opened was taken for damaged

## How it showed

A tester of [bug 185](bug-185-no-files-between-eras.md)'s fix suspected it by reading, and the test below showed it.
A server that was short of open files at its start took its file `progress` for damaged. It counted its votes as lost, and forgot how far it had once got.

## Cause

Every error but a missing file counted as damage.

## Fix

Only wrong bytes and a bad sector do. Any other error stops the start, and is tried again at a change of era.

## Cost

A server that may not read `progress` no longer starts.

## Test

`TestAMarkThatCannotBeOpenedIsNotTakenForDamaged` fails without the fix.
