# Two censors can thin a round if forwards are lost and too few servers notice

This is what the fix of [bug 145](bug-145-unaware-server.md) leaves. **It is mended in part.** It needs a network that works against a third server, beside the two censors.

## How it showed

In the simulation, no forward reached server 5, and no sender could tell. Two censors held all but two of 8 clients. The round was published with 6. It was not shown with real servers.

## Cause

Server 5 counts as a holder only if three servers name it. A real sender notices a silent loss after 20 s without an acknowledgement, which can be after the close.

There is a second way, which was found by reading. Server 5 votes, and then drops out of the log. The log then needs the censors, who can keep the third name out until the others stop waiting.

## What was tried

A server names each peer to which it has lost forwards, and waits for the others to do so. That mends the cases in which three senders know.

Otherwise four servers hold a submission, and three do not but vouch.
The others see just the same when a member has spoilt its packets for three honest servers, and two liars claim to hold it. To abort the first round is to let them abort the second.

- A sender could name a peer that is only slow to acknowledge. A burst of members could then have an honest server named, and two liars could [abort the round](bug-211-broken-link.md).
- Server 5 could fetch the submission before it is admitted. But a network that drops its forwards can drop those replies too.
- The wait for names could have no limit. Two silent liars could then hold a round open for good.

## The fix, for one broken link

Batches have since replaced forwards, and a server knows which entries it lacks. It still vouches beside two, since those may lie. So a dealing at such an entry stayed at four passes.

Nobody need be named. Three holders can give server 5 its roots, and its pass then means what it always did. If the holders are two liars and too few others, no roots come, and nothing changes.
So after the deadline a server [bypasses](../../docs/protocol/round.md#closing) an entry that has not replied.

The first design asked 2 s after each roster, again and again. A model that reviewed it showed that this would load every rush of dealings, and let liars use up a server's quota of answers. So there is one request for each entry and round.

## Cost

Nothing while entries reply. Otherwise up to about 2 MB from each of five peers, for each such entry. The close's time limits are as they were.

## What is left

- **Two broken links.** Two holders cannot repair. Server 5 would have to reach the others through a peer.
- **Over 4,096 pending dealings** at that entry. More would share the budgets of admitted dealings.
- **Long rounds,** in which an item lapses before the deadline.
- **Whole tables.** The same can be done for fragments, if a rebuilt one is checked against the header. The review refused that design: a liar could spend the lenders' links just when admitted claims need them, and abort a round with two faults. It needs a small budget of its own, and was not built.

## Test

`TestCensorsGainNothingByLossesThatNobodyNotices` published 6 of 8 without the fix. In `TestCensorsGainNothingByAServerThatIsCutOffFromAnEntry`, the cases of two holders and of whole tables are marked `unnoticed-loss`.
