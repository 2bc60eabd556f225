# Two hostile proposers could move the deadline 4 s earlier

## How it showed

The review of b1f8cdc suspected it, by reading. In a test, an upload came 3 s before the deadline. The server voted to close before an honest server had proposed another block.

## Cause

A server waited only for a large backlog before it voted. Two liars who propose in a row can each take about 2 s, and leave out all Holdings. The second can include the votes to close.
The round is then published without the clients that uploaded last. Those are the ones that the same two liars have censored.

## Fix

While a submission that it holds is not admitted, a server waits until four blocks have followed its last Holdings before the deadline. One may be under way, and two may be the liars'.
The wait ends a sixth of a period after the deadline, as the wait for a backlog does. At the least period that is 3.3 s, on top of the blocks that came before the deadline.

Two other rules would not do:

- **Wait until the server's own Holdings are in the log.** The liars could include those of three servers, take their votes, and leave out the other two servers' Holdings.
- **Wait until all that it holds is admitted.** A member whose upload reaches only some servers would delay every round by 5 s.

## Cost

A round closes up to four blocks later if an upload came in the last moments. Hostile members can bring that about in every round. On an idle log four blocks take under 2 s.

## Test

`TestHostileProposersCannotCloseARoundBeforeItsHoldings` in `internal/round` failed before the fix. No drill has a proposer that does this.
