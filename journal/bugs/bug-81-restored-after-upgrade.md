# A folder restored after the upgrade published its post twice

## How it showed

A tester of the operator's tools found it. A folder was backed up under b1f8cdc with a post waiting. The post came out in round 15.
The federation was upgraded, and the backup was restored. The post came out again in round 30.

## Cause

Servers remember admissions only from the upgrade on. The client took "no admission" for "no copy".

## Fix

An outbox of the older size is *inherited*. If servers know of no admission, and have published a round that this outbox has not used, a copy cannot be ruled out.
The client then keeps its posts, and asks. It does not say that there is a copy. The mark is written with the outbox, and goes with the first header or the first such finding.

The rule is only for inherited outboxes. For others it would take a new member who missed its first round for a copy.

## Cost

A member who had a post waiting, and missed a round around the upgrade, is asked once. The outbox has one more bit.

At first one narrow case was not covered: the backup starts before the copy's round is out. That is [bug 119](bug-119-round-of-the-upgrade.md).

## Test

`TestAFolderRestoredAfterTheUpgradePublishesNothingTwice`, `TestAFolderThatMissedNoRoundAtTheUpgradeSendsItsPost` and `TestAnOlderOutboxStaysInheritedWhenItIsWrittenAgain`.
