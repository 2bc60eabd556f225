# A peer that read slowly kept published rounds, and their seeds, in memory

## How it showed

The review of b1f8cdc found it.

A liar subscribed to each round's feed, and read 8 KiB a second. After 20 rounds an honest server's heap had grown by 976 MiB, and still had a seed of the first.

## Cause

The round's end did not interrupt a write. The waiting goroutine kept the whole round, and `end` cleared only a part of it.

## Fix

`end` now empties the round, and each kind of table lets go of its shares in `Forget`.
A server hangs up on any reply about a round that is still unread a period after the round has ended. It does the same to a feed that a newer subscription has replaced.

## Cost

One more goroutine for each request about a round. An honest peer that is over a period behind must ask again, and then gets the published round.
An unread reply to a repair keeps ten seeds of one client for up to that period. The liar was being sent those anyway.

## Test

- `TestASlowSubscriberKeepsNoPublishedRoundInMemory`, with real sockets and factored tables.
- `TestAnEndedRoundKeepsNoKeyShare`, for whole tables.
- `TestAReplyThatIsNotReadOutlivesItsRoundByOnlyAPeriod` and `TestAFeedThatIsNotReadIsHungUpOnOnceItIsReplaced`, for any kind.
