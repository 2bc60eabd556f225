# 1261: one liar and one member hold up the close (open)

**Result: `slow-close` is not mended.** Every wait that met the limit of 20 s named an honest server as absent.

`TestLiarsAndMembersCannotAbortARoundByWhoIsAbsent` [showed it](../batches.md#a-slower-close). A liar gives its first Vouch and not its second, while a member's item is pending. The others wait before they name it.

## What was tried

Each line is one run of that test in the simulation, at a period of 30 s.

| the wait, before four more blocks | the round is out after | what else |
| --- | --- | --- |
| T/2 + T/6, as it is | 20 to 26 s, by what else the seed makes happen | |
| T/2 | 20 s, which still fails | it allows nothing for a slow clock |
| T/4 + T/6 | 16 s | `TestTrapAPeerThatIsStillJudgingIsNotNamed` fails |

Two more were only reasoned about:

- **Do not wait for a server that has passed every pending item.** The test's liar does that, so the test would pass. A real one would pass nothing.
- **A server says that it is still judging, or when it began.** A liar says so too.

## Why no shorter wait is safe

An honest server may judge for T/2, when two lying entries and one that is buried in members' uploads are lacking. Its clock may be 2 s slow, and the liars make its first step take 2 s. So its second Vouch can come 19 s after the deadline, and the close and the opening follow that.
A liar can act just so. Only one honest entry could bear out the slow server's story, and the second liar bears out the false one.
If one honest server names the slow one, the liars add two names, and have an item admitted that nobody can open. The round is then given up.

So the limit can be met only by judging for less than T/2, and a burst of members then aborts rounds sooner. A late round is the lesser harm. It is still out within the two periods that are promised.
