# A folder restored in the round of the upgrade published its post twice

## How it showed

[Bug 81's fix](bug-81-restored-after-upgrade.md) left it open, and a reviewer of that fix showed it in virtual time.
A post was admitted to round 4 under the older program. The backup started under the new one, before that round was out. The post came out again in round 5 or 6.

## Cause

Servers knew of no admission, and had published no round that the outbox had missed. The client took that for "no copy".

## Fix

For an inherited outbox, a Status without an admission clears only the very next round. It must also be from before that round's cut-off, so that no older program can have been admitted.
Otherwise the client waits until the round is out. It then keeps its posts and asks, as in bug 81.

## Cost

A member who first starts the new program after a cut-off sits out up to two rounds. If it has a post waiting, it is asked once.

## Test

`TestAFolderRestoredInTheRoundOfTheUpgradePublishesNothingTwice` failed before the fix.
