# A deleted outbox was taken for a copied folder

## How it showed

A tester of the clients deleted `outbox`, as the guide says for a damaged one. A post typed seconds later was kept, because "another copy may have published it".

## Cause

A new outbox has used no round, so the member's own last admission looked like a copy's.

## Fix

A client that starts without an outbox disregards an admission to a round that was open by then. It makes no header for that round. A later admission still proves a copy.

We did not spare all posts that were written since the start. A folder can be copied while its client runs, and the copy can publish those.

## Cost

The client may sit out one round. At first a copy that was admitted within about two rounds of that start was not noticed. That is [bug 120](bug-120-early-copy.md).
If the client is restarted before its first round, it still asks, because it may be a copy.

## Test

`TestADeletedOutboxIsNotTakenForACopy`. `TestACopyOfAnOutboxThatWasBegunAnewIsFound` shows that a later copy is still found.
