# A round was published with a fraction of its crowd

Found by the review of b1f8cdc.

## How it showed

- Two servers were rebuilt, and a third stopped halfway through the uploads. The round came out with 76 of 200 clients (the workload *keyless*).
- Three servers crashed again and again through one round. It came out without 25 clients that kept trying.
- Three servers could not save uploads, and the round had 1 client of 5.
- Two censors, beside a server that was down, could keep out all but the minimum crowd.

## Cause

Admission takes five servers, but three votes of Close opened a round. Each server spoke only for itself, and looked only at gaps between blocks.
Nothing compared a round's crowd with earlier ones.

## Fix

**Five must vouch.** Each server says in its feed whether it could take uploads. It votes Close only once five have said so. See [Closing](../../docs/protocol/round.md#closing).
A server no longer vouches without the round's key, or if it turned clients away, was starved of processor time, or lost all its clients at once. [The last rule has gone again](bug-127-lone-member.md).

**A fallen crowd is not opened.** A round that lacks over a quarter of the usual crowd aborts as *too few*, at most three times in 21 rounds. See [the rule](../../docs/protocol/round.md#a-fallen-crowd).

These were considered, and not built:

- Count five votes of Close in the ledger. An upgraded server replays the older program's blocks, and would close other rounds than that program did. The ledger is unchanged.
- Vouch only at the deadline. Two servers that die a moment before it, beside one that restarted, would then abort a round that has everyone. The drill *restart* forbids that.
- Let the usual crowd sink with each abort, and rise with each full round. Members could then abort every second round for good.
- Decline to vouch for a backlog at the deadline. Members can cause one.

## Cost

- Two messages of three bytes to each peer in each round. The close waits for one more hop between servers.
- A round aborts if three servers are down, keyless or restarted during its time, even one after another and with nobody left out. Two liars can abort a round in which a third server restarts.
- Where fewer than three servers say that they cannot vouch, such an abort comes half a period after the deadline. It came after a third.
- A crowd that really falls by over a quarter at once loses three rounds. Members who are a quarter of the crowd can cause that once in 21 rounds.
- Like any round with too few, such a round halves a factored table that has grown, but [never below its members' width](bug-34-overfill.md).

On an idle machine, three runs of *smoke* at 88cf2c3 and three at 5c9168d did not differ: 0.28 s against 0.27 to 0.30 s from close to cosignature.

## What is left

This fix still let censors beside a third server keep out a quarter of the crowd in each round, or any part after three aborts. The later fixes are [bug 129](bug-129-censored-crowd.md) and [bug 103](bug-103-thin-by-steps.md).

## Test

`TestThreeFailingDisksDoNotThinAPublishedRound` has real servers. `TestAServerVotesCloseOnlyIfFiveVouch`, `TestAServerThatTurnedClientsAwayDoesNotVouch`, `TestAStarvedServerDoesNotVouch` and `TestTheLeastCrowd` have one.
The simulation has `TestARoundThatOnlyFourCouldTakeIsNotOpened`, `TestARoundHasEveryoneWhenServersLoseTheirClients` and `TestAFallenCrowdIsNotOpenedAndRoundsComeAgain`. In its schedules, liars now lie in their Vouches.

With real processes, *keyless* now aborts its round as stalled, and so does a crash loop of three servers. The next round has everyone in both.
A crowd that fell from 120 to 60 had two rounds aborted, which with an earlier one made three, and then had rounds again. Convicting 80 members of 200 aborted nothing.
That run shared four cores with *succession*, and both were starved for a while. It published a round with 92 of 120 clients, which is within the quarter.
*succession* failed then, with two rounds below the minimum crowd, and passed with the cores to itself.
