# Two liars beside an absent server can get two copies admitted in turn

This bug is open. It needs two copies of one folder that run at once, and three faulty servers.

## How it showed

The fix of [bug 150](bug-150-copies-in-turn.md) listed it as a cost. The simulation then showed it.

Server 5 is down. A liar gives one copy's header for round N to servers 1 and 2, and the other's for N + 1 to servers 3 and 4. Both liars hold both, and both are admitted.
If the two carried the same post, it came out twice. [The second round is now given up](bug-180-copies-beside-absent.md), unless three honest servers have just restarted.

## Cause

An [absent server](bug-129-censored-crowd.md) counts as a holder. So two honest holders are enough, and the two pairs share no server that could refuse.

## Why it is open

Nothing keeps the second header from being admitted. The ledger sees only a header's hash, so it cannot tell that one may not follow the other.

- Holdings could carry the four bytes that a header names, and the ledger could compare them at the close. That changes a statement and the snapshot. It is the fix to try.
- The ledger could refuse to admit a client beside absent servers twice in a row. Two censors could then keep it out of every other round.
- A server that finds that it holds the second header could refuse to close the round. Any member could then abort rounds.

## Test

`TestTwoLiarsGetNoHeadersOfTwoCopiesAdmitted` passes with all servers up. Its case with one down is marked `copies-beside-absent`.
