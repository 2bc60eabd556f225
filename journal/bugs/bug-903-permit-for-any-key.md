# A backup, unpacked over a new home, began a second bulletin

## How it showed

A model that wrote none of the code lost all seven disks, ran `init` on each machine, and unpacked each backup over that. The servers began again at round 0, and two rounds of one number verified.

## Cause

`init` left an empty `data/may-begin`, which counted for whatever key was beside it.

## Fix

The permit names its key. One that is made at a change of era names that era too. A new key has no federation yet, so there the data folder's `owner` file binds it to the first that it runs in.

## Cost

An empty permit still counts for any key, because earlier programs made those and the guide lets an operator make one. So the slip is still open after an earlier program's `init`.

## Test

`TestABackupOverANewHomeBeginsNoBulletin` began a log before the fix. `TestAPermitIsForOneKeyAndItsEras` has each kind of permit.
