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

Blocks are pruned within minutes, and keeping every hash would take gigabytes a year. But servers with old disks begin a second history after a pause, and later than the true history ended.
So each server keeps the headers that follow a pause. One of those is no higher than the true server's next block, and has a later time or another parent.
No single history has both, so the server stops and erases nothing. The header needs five signatures, so two liars can stop nobody.
[The protocol](../docs/protocol.md#two-histories) has the rules.

## What it cannot find

Once the next block is pruned everywhere, only a landmark or a co-signed round can show the fork. There is no such landmark in these cases:

- The two histories ran at the same time, which takes three servers that go on signing both. Or the clocks went back too.
- The second history has paused 256 times since, or every server that saw it begin has lost its disk or does not answer.

The server then stops at the first contradicting round, as before. `TestNoSnapshotOfASecondHistoryIsTakenOnceItsLandmarkIsGone` shows the loss, and is marked `fork-without-landmark`.

## Cost

One more round trip before a snapshot, and up to three seconds if a peer is silent. A file of at most about 300 KB, which is written after each pause.
A program without the new request gives no answer, so a server that has blocks takes no snapshot from it, and says that it cannot catch up.

## Test

`TestNoSnapshotOfASecondHistoryIsTaken` has forks at the last block and earlier, with the next block stored and pruned. It also has servers that only lag, which must catch up.
`TestTwoLiarsForgeNoLandmark` and `TestASnapshotComesOnlyFromAPeerThatCompared` have the liars.
