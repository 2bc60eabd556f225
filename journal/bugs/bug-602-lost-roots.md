# Dealings end when roots are lost, and only then

**The problem.** The ledger took a round that was given up as the sign that a root was lost. That was wrong both ways.

- Five servers whose roots were deleted refused every bare claim, so no audit failed and no round was given up. They went on vouching. On the real programs,
  two rounds were too few, and the third was published without the clients that had not yet been refused three times.
- A round that was given up for want of CPU made everyone deal. A dealing costs a server two to three times what a bare claim does, and a client twelve times the bytes.

| option | why not |
| --- | --- |
| a server that refuses a standing dealing does not vouch | a member can spoil one server's packet and send before the repair. With two liars that aborts every round |
| a client deals after one refusal | one liar could make its clients deal in every round, where they are easier to keep out |
| a flag in Close | liars choose which five votes count |
| **a statement, Rootless, and an outcome that three of them bring about** | chosen |

**What the review changed.** The first draft voted after one failed repair. A member and two liars can leave a root with one honest holder, and a slow holder would then have been enough to make everyone deal.
So a server stops vouching after one failed repair, and votes after two in a row. It judges each round by the dealings that stand for that round, so a stale list cannot end the new ones.

**The tests.** `TestLostRootsThinNoRound`, `TestTrapOnlyLostRootsEndDealings` and `TestADealingIsLostForGoodOnlyAfterTwoRepairs`. The second replaces `TestTrapARoundThatIsGivenUpOrVoidedEndsDealings` (e9bcffa6).
The scenario's first form passed on the old code too, because all of its 20 clients learned of the loss in one round.
