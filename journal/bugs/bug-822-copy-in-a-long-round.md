# A client with a lost outbox or a restored folder waited for receipts all day

**How it showed.** By reading, and then in tests. If its key was in the round already, a copy made a second header. One with a lost outbox kept asking, and after a minute took itself for a copy.
In the round after, either named a header that the ledger did not have. At 30 s that costs a round or two. At a day the visit never ended, and servers saw how long the owner stayed.

**The fix.** The client [yields](../../docs/long-rounds.md#visits) to an admission that three servers agree on.
The hostile review added that yielding keeps the posts afresh, and ends the excuse of a lost outbox.

**What is left.** A liar who names another header leaves a lost outbox without three that agree. If the key was in the round before, the client loses this one, and stays connected.

**The tests** are in `client/visitcopy_test.go`.
