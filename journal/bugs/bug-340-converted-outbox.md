# After an upgrade, a post was blamed on a copy that did not exist

## How it showed

A post that waited through the upgrade from b1f8cdc was said to be perhaps published by "another copy of this folder".

## Cause

Servers know nothing of what that program had published. The session had rules for such an outbox (bugs [81](bug-81-restored-after-upgrade.md) and [119](bug-119-round-of-the-upgrade.md)), and reported their doubt as a copy.

## Fix

The outbox has version 2. `convert.go` turns version 1 into it when the folder is opened, and keeps the posts of such an outbox for a reason of their own, `Upgraded`. The session's rules are gone.
The conversion writes nothing and draws nothing, so no crash can split it, and two copies come out alike. The next ordinary write has the new version.
Posts of cd2b45a go by themselves, since servers remember those admissions.

## Cost

A folder of b1f8cdc asks even if it has missed no round. An older program calls the new outbox damaged.

## Test

`TestFoldersOfOlderProgramsOpenWholeAndPublishNothingTwice` and `TestAnOlderProgramsBackupPublishesNothingTwice` use files that those two commits wrote, for the program and for a browser.
The browser's were laid out by each commit's `abfile`, outside a browser. `TestEachFormOfVersion1IsConverted` has the forms in between.
