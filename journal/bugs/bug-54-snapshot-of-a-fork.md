# A snapshot of a second history replaced a true ledger

## How it showed

Those who made and reviewed the first fixes of the log found it.

It was found by reading, while [bug 2](bug-02-second-history.md) was mended. A test then showed it.
Servers with old disks begin a second history, and get over 200 blocks ahead. No round of theirs contradicts a published one yet.
A server with the true log comes back. It took their snapshot, lost its ledger, and soon pruned its own blocks. It said nothing.

## Cause

A fetched block must follow the server's own. A snapshot had no such test, and holds nothing that would allow one.

## Fix

Before a snapshot, the server asks every peer for a header to compare with its own last block. That is the next block's, if the peer still has it.

Blocks are pruned within minutes, and keeping every header would take too much room. But servers with old disks begin a second history after a pause, and later than the true history ended.
So each server keeps the headers that follow a pause. One of those is no higher than the true server's next block, and has a later time or another parent.
No single history has both, so the server stops and erases nothing. The header needs five signatures, so two liars can stop nobody.
[The protocol](../../docs/protocol/recovery.md#two-histories) has the rules.

## When no landmark is left

The first fix found nothing if the two histories ran at once, if the second had paused 256 times since, or if those who saw it begin had lost their disks. That was marked `fork-without-landmark`.

Now each server keeps a *trail*: eight bytes of the hash of each block, for the last 8 million blocks. Three trails with another hash at the server's height stop it, and it erases nothing.
That needs no pause and no clock. Two liars are one too few to stop anybody.

A ledger is given up only if three peers that offer the snapshot have its last block in their trails. Otherwise it is first saved in `data/log/aside`, and the operator is warned.

## When no trail is left either

The server then compares the snapshot with its own ledger. No block takes away a member, a ban, a cancellation, a newsroom's version, a member's last admission or a closed round.
If the snapshot lacks one of those, the server stops and erases nothing. Three servers vouch for a snapshot, so two liars cannot bring that about.

That finds a second history which has lost something that lasts. It misses one that has lost only what later blocks could have replaced, such as an admission of a member who has been admitted again since.
Nothing that the peers hold then tells it from an honest absence. They have no block, header or trail of that height, and the ledger is one that honest blocks could have made.
To stop there would keep out every server that was away while the others were rebuilt, and two silent liars would make that likelier.
What is left is the known issue `forgotten-fork`, and `TestNoSecondHistoryIsFollowedWhenNobodyRemembersTheFirst` is marked. The saved ledger [outlasts a change of era](bug-196-erased-aside.md).

Co-signed rounds alone were not enough. They say nothing of members who enrolled, or posts that were admitted, since the last one.

## Cost

A snapshot that too few trails lead to is parsed twice. One more round trip before a snapshot, and up to three seconds if a peer is silent. A file of at most about 300 KB, which is written after each pause.
The trail takes 12 bytes a block, up to 101 MB, and one more sync for each snapshot. The time was not measured.
A program without the new request gives no answer, so a server that has blocks takes no snapshot from it, and says that it cannot catch up.

## Test

`TestNoSnapshotOfASecondHistoryIsTaken` has forks at the last block and earlier, with the next block stored and pruned. It also has servers that only lag, which must catch up.
`TestTwoLiarsForgeNoLandmark` and `TestASnapshotComesOnlyFromAPeerThatCompared` have the liars.
`TestNoSnapshotOfASecondHistoryIsTakenOnceItsLandmarkIsGone` was the marked test. `internal/order/trail_test.go` has false trails, damaged ones, and the ledger that is set aside.
`TestASnapshotThatContradictsTheLedgerIsNotTaken` fails without the comparison of ledgers. `TestALedgerThatHasLostSomethingIsOfAnotherHistory` has each of its rules.
The ledger's tests also require that no block makes a ledger look like another history's.

A tester then played both cases with real servers, whose trails were deleted. One server had a member whom the others had lost. It stopped, where the program before this fix took their snapshot.
Another was away during expiries, removals, a suspension and changes of quota, and came back. But the comparison caused [bug 260](bug-260-false-fork-after-an-upgrade.md).
