# The last release's outbox was called damaged

## How it showed

Its fixer found it, by comparing formats. A folder that 77fa7de7 wrote did not open, and the error advised deleting the outbox with its waiting posts. No release had the bug.

## Cause

The outbox gained a byte, and `changes` a receipt, while the version stayed 2. No stored folder had that version.

## Fix

The format is version 3, and version 2 is converted.

## Cost

Folders from the unreleased commits between the two do not open.

## Test

`TestFoldersOfOlderProgramsOpenWholeAndPublishNothingTwice` and `TestAnOlderProgramsBackupPublishesNothingTwice`, with folders that 77fa7de7 wrote.
