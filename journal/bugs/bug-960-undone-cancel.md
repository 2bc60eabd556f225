# A backup undoes a Cancel

## How it showed

The threat model had it, and a reviewer listed it as a bug. A test showed it: a post is cancelled, the client is stopped before its next round, and a backup is restored. The post comes out.

## Cause

Only the folder knew of the Cancel.

## Fix

There is none, so this is the limit `undone-cancel`. After the restore, the folder and the servers hold the same bytes as if the client had simply been stopped when the backup was made. In that case the post must go. An older `changes` likewise looks like a crash before the next save.

Telling the servers of a Cancel would show who had a post. Telling them of every start would not cover a Cancel made without a connection. Asking the owner after every start would hold every post of a visitor to long rounds.

## Cost

Nothing was changed.

## Test

`TestABackupUndoesNoCancel` is marked. `TestACancelledPostFromABackupIsKeptIfTheClientTookPartSince` has the case that is covered.
