# Liars beside absent servers can get two copies admitted in turn

Since [batches](../batches.md), the ledger refuses a copy, and this test has no mark. The rest of this file is from before that.

## How it showed

The fix of [bug 150](bug-150-copies-in-turn.md) listed it as a cost. The simulation then showed it.

Server 5 is down. A liar gives one copy's header for round N to servers 1 and 2, and the other's for N + 1 to servers 3 and 4. Both liars hold both, and both are admitted.
One liar is enough, if one server is absent from N and another from N + 1. Any member can play both copies.

## Cause

An [absent server](bug-129-censored-crowd.md) counts as a holder. So the two sets of holders may share no honest server that could refuse.

## What is mended

[The second round is given up](bug-180-copies-beside-absent.md), and [no restart gets round that](bug-210-forgotten-admissions.md).

## Why the rest is open

Nothing keeps the second header from being admitted. The ledger sees only a header's hash, so it cannot tell that one may not follow the other.

- Holdings could carry the four bytes that a header names. This would work, and it was not built.
  A check at the close is not enough. Either round may admit first, and Holdings may come after the other round's close.
  So a holding must not count if its name contradicts an admission to N. An admission to N + 1 must keep the name that three holders gave, until N closes.
  That takes a new statement, a new snapshot, a second Upgrade and a new version of the protocol. Every server and client would have to be replaced at once, to save a rare round.
- The ledger could refuse to admit a client beside absent servers twice in a row. Two censors could then keep it out of every other round.
- A server that finds that it holds the second header could refuse to close the round. Any member could then abort rounds.
- The audit could leave the second header out. But its client has a receipt, and only a conviction takes a client out of a round.

## Cost

Nothing was changed for this bug.

## Test

`TestTwoLiarsGetNoHeadersOfTwoCopiesAdmitted` passes with all servers up. Its case with one down is marked `copies-beside-absent`.
