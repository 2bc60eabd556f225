# With two sound disks left, the log never came back

## How it showed

The review of b1f8cdc wiped five disks. Two servers still held the whole log, and all seven ran. No block was ever decided again.

## Cause

The first blocks are soon pruned, so an empty server needs a snapshot. No commit covers a snapshot's body. So three peers had to report it, since two could be liars.

## Fix

Servers now sign each snapshot that they hold, and each keeps three such *endorsements* on its disk. One server can then show that three vouched for its snapshot.
That is the same trust as before, but it outlasts the others' disks. Two liars still cannot forge a ledger.

We did not put the snapshot's hash into the next block. That would change what a valid block is, in the middle of an upgrade.

[The rules for signing](../../docs/protocol/recovery.md#coming-back) have not changed. With fewer than three sound peers, a lost server signs only once all six report and its log reaches its mark.

## What stays open

With fewer than three sound disks, all seven must run. A missing server might hold a later block, and then going on would begin a second history.

The sound disk must reach the others' marks. If it missed even the last block, that block is gone, and they wait.

Suppose that five homes lose their marks too, and that the other two servers had been away. All seven are heard, and the best log is an old one, as in [bug 2](bug-02-second-history.md#what-stays-open).
Pruning used to stop that case by accident, once the log was a few minutes old. It no longer does.
The seven hold the same bytes as when nobody was away, so no rule mends both. `TestFiveHomesFromBackupsFollowNoOldLog` shows it, and is marked `five-homes-lost`.

Five lost disks also lose the posts that were saved and not yet published.

## Cost

After every 200th block, a server makes a short request of each peer and a few synced writes of 1.3 KB. A folder from an older program gets its endorsements at its first start with two peers.

## Test

`TestTheLogComesBackFromTwoDisks` showed it. `TestTheLogComesBackFromOneDisk` restarts the holder too, and gives one server an old disk.
`TestOnlyThreeEndorsementsVouchForASnapshot` has the forgeries, and `TestAnOldHolderReleasesNoMarkedServer` an old holder. `TestPostsComeOutAgainFromOneSoundDisk` has whole servers.
