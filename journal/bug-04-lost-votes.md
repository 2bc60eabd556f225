# A wiped server voted again on a block that the others could decide alone

## How it showed

By reading. A server with an empty disk signed after two seconds, even with six peers voting. It signed at once if its peers were still starting. Beside two liars, a contradicted vote can fork the log.

## Cause

The server did not know that it had lost anything, so every start got the same short wait.

## Fix

A server now knows when it is lost: see [bug 2](bug-02-second-history.md). It saves that fact, so a second restart does not hide it. While five other servers say that they are sound, it leaves the block to them.

The wait ends after eight periods without a block. Otherwise two liars who only claim to be well could stop five honest servers for good.
Two liars can also fall silent, which looks like two dead servers, and then the lost server is needed and votes. So two liars beside a lost disk are still three faults for that one block.

## Cost

A lost server that is needed waits two seconds. If two peers claim to be sound and do not vote, the log stalls for eight periods.

## Test

`TestAServerThatLostItsVotesLetsTheOthersDecide` tries an empty disk, an old one, and deleted and corrupt votes. `TestWhenAStartingServerMaySign` has each rule.
