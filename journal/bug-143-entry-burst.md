# A burst of members at one entry can abort a round

This bug is open.

## How it showed

[The repeated checks](repeated-checks.md) left it as a lead. In a test of the queues, 20,000 members uploaded at one entry faster than its links drained. It dropped forwards to an honest peer.
The rest is by reading. Two liars lose their forwards too, and one member's upload stays unadmitted. The entry then does not vouch, and without the liars only four servers do.
The round aborts unopened. No post is lost or exposed, and nobody is excluded.

[A wider table](bug-34-overfill.md) makes it cheaper, because each forward is longer.

## Cause

An entry takes every member's upload, but queues at most 15,000 for a peer, and 8,192 more than for the quorum.

## Why it is open

Three fixes were worked through, and none was built.

- **Queue everything.** The link is no faster, so honest uploads then arrive late. The entry would vouch for a round that lacks them. That trades an abort for a thin round.
- **Turn uploads away when the queue is long.** The entry cannot tell hostile members from honest ones. It must still decline to vouch, unless it knows that those clients got in elsewhere.
- **Give each member only some entries.** That spreads the burst, but thousands of members can still fill all five honest links. It also changes how clients avoid censors.

Links that carry every member's upload at one entry would end it. At 50,000 members that is 5 GB a round.

## Test

`TestABurstOfMembersLosesNoForwardToAnHonestPeer` is marked `entry-burst`.
