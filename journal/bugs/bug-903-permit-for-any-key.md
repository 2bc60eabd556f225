# A backup, unpacked over a new home, began a second bulletin

## How it showed

A model that wrote none of the code lost all seven disks, ran `init` on each machine, and unpacked each backup over that. The servers began again at round 0, and two rounds of one number verified.

## Cause

`init` left an empty `data/may-begin`, which counted for whatever key was beside it.

## Fix

The permit names its key. One that is made at a change of era names that era too. A new key has no federation yet, so there the data folder's `owner` file binds it to the first that it runs in.

## Cost

An earlier program's `init` left an empty permit, so the first start in a folder removes one. Founders who used that `init` must then make it again.
It still counts beside `data/owner`, which the guide's backups lack.

## Test

`TestABackupOverANewHomeBeginsNoBulletin` began a log before the fix. `TestAPermitIsForOneKeyAndItsEras` has each kind of permit. `TestAnEmptyPermitCountsOnlyWhereTheServerHasRun` has the empty one.
