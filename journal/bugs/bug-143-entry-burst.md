# A burst of members at one entry can abort a round

[Batches](../batches.md) have since mended this, and its test has no mark. The rest of this file is from before that.

## How it showed

[The repeated checks](../repeated-checks.md) left it as a lead. In a test of the queues, 20,000 members uploaded at one entry faster than its links drained. It dropped forwards to an honest peer.
The simulation shows the rest, with a small model of the queues. Two liars lose their forwards too, and one member's upload stays unadmitted. The entry then does not vouch, and without the liars only four servers do.
The round aborts unopened. No post is lost or exposed, and nobody is excluded.

[A wider table](bug-34-overfill.md) makes it cheaper, because each forward is longer.

## Cause

An entry takes every member's upload, but queues at most 15,000 for a peer, and 8,192 more than for the quorum.

## Why it is open

Three fixes were built, and played in the simulation. None was kept. There were 20 honest clients, and a queue held 8 forwards.
In a *burst*, 12 members upload at one entry at once. In a *flood*, 100 members upload at all five honest entries throughout the round.
The liars either take no forward, or take all at once and censor the honest clients. In the second case two honest peers are slow.

| | burst, liars take none | flood, liars take none | flood, liars censor |
| --- | --- | --- | --- |
| as it is | stalled | stalled | published with all 20 |
| decline offers while a queue is nearly full, and vouch | stalled | too few, with 19 | too few, with 19 |
| decline, and do not vouch | stalled | stalled | stalled |
| queue everything | published with all 20 | published with all 20 | **published with 19** |

- **Declining** does not stop a burst, since all the members are told to send before any has uploaded. An entry could count those answers, but members could then fill it without sending anything.
  It cannot tell hostile members from honest ones. If it vouches, it does so for a round that lacks an honest client, and only the rule on fallen crowds aborts that. If it does not, the abort is cheaper than now.
- **Queueing everything** mends the burst. But the close waits only for the quickest four peers, and two of those may be liars. Honest uploads then wait unseen for the slow peers.
  That trades an abort for a thin round. Two liars could also make an entry keep every member's upload in memory.

A fourth was not built:

- **Give each member only some entries.** That spreads the burst, but thousands of members can still fill all five honest links. It also changes how clients avoid censors.

Links that carry every member's upload at one entry would end it. At 50,000 members that is 5 GB a round.

## Cost

Nothing was changed.

## Test

`TestABurstOfMembersLosesNoForwardToAnHonestPeer` shows the loss, and `TestABurstOfMembersAtOneEntryAbortsNoRound` the abort. Both are marked `entry-burst`.
