# A wiped server voted again on a block that the others could decide alone

What this left open is mended, and its rule replaced: see [bug 310](bug-310-needed-lost-vote.md).

## How it showed

The review of b1f8cdc found it.

By reading. A server with an empty disk signed after two seconds, even with six peers voting. It signed at once if its peers were still starting. Beside two liars, a contradicted vote can fork the log.

## Cause

The server did not know that it had lost anything, so every start got the same short wait.

## Fix

A server now knows when it is lost: see [bug 2](bug-02-second-history.md). It saves that fact, so a second restart does not hide it. While five other servers say that they are sound, it leaves the block to them.

The wait ends after eight periods without a block. Otherwise two liars who only claim to be well could stop five honest servers for good.
Two liars can also fall silent, which looks like two dead servers, and then the lost server is needed and votes. So two liars beside a lost disk are still three faults for that one block.

The first fix let all lost servers step in at once. In a fault run, three were rolled back beside four sound ones, and all three contradicted their votes. One was needed, and three can fork the log.
Now they step in by their numbers. A lost server counts a lost peer with a lower number as one that will vote.

The eight periods at first ran from the server's start. Three lost servers that had waited that long for sound peers all stepped in when those came.
Now the periods begin once the server has its blocks and its sound peers. See `TestWaitingForSoundServersUsesUpNoTurn`.

## What stays open

A server that is needed may still contradict a vote. Say that two servers are dead, and that only they received the vote. No running server can tell whether it was cast, and the log cannot go on unless the lost server signs.
One or two such servers are within the two faults that the log allows. Five lost disks need three of them, and are not.
A server could first ask its peers for its lost votes. That would make the case rarer, and was not tried. `TestANeededServerSignsNoStepAgain` is marked `needed-lost-vote`.

## Cost

A lost server that is needed waits two seconds. If two peers claim to be sound and do not vote, the log stalls for eight periods. So it does if a lost server whose turn it is cannot vote.

## Test

`TestAServerThatLostItsVotesLetsTheOthersDecide` tries an empty disk, an old one, and deleted and corrupt votes. `TestWhenAStartingServerMaySign` has each rule.
`TestNoMoreLostServersVoteThanAreNeeded` wipes three. The fault run was played once more, and no server was named for signing twice. That is partly luck.
