# Two liars beside an absent server could publish a copied folder's post twice

The author of [bug 150](bug-150-copies-in-turn.md)'s fix suspected it. A tester of [bug 129](bug-129-censored-crowd.md)'s fix, which caused it, showed it in the simulation. It was not shown with real servers.

## How it showed

Two copies of a folder had the same post waiting. One sent it in round 4, and the other in round 5, before round 4 had closed. Both uploaded at a liar, and at no honest server. Server 5 was down.
The liars gave the first header to servers 1 and 2, and the second to 3 and 4. Each was admitted at its round's close, and the post was published in both rounds.
With server 5 up, it was published once.

## Cause

Only a holder compared a header with the client's header for the round before or after. Two sets of five holders share an honest server.
Beside an absent server four holders are enough, and two such sets may share only the liars.

## Fix

Before it says Audited, each server compares every admitted header with [its memory of the round before](bug-182-admitted-ahead.md). If one may not follow, it stays silent, and the round is given up unopened.
A round that five others have audited goes on, so the rule cannot make a round stick.

Two faulty servers and any members cannot cause this. The two sets of holders then share an honest server, which refuses the second header.

These were considered, and not built:

- A server announces a holding for N + 1 only once N has closed or has admitted that client. But one liar can delay each close by half a period. Clients would wait for their receipts and try other entries, so it could steer them.
- The ledger compares the two. That would cost no round, and survive restarts. But Holdings would have to carry the name in each header, which changes the statement and the snapshot.

## Cost

- Both headers are still admitted. That stays open as [bug 197](bug-197-copies-beside-absent.md).
- A member can have a round given up, if three servers are faulty in two rounds together. One liar is enough, if one server is absent in the first round and another in the second.
- A server that restarts after the round before is published has no such memory. If three honest servers did so as well, the post could still be repeated. That was [bug 210](bug-210-forgotten-admissions.md).

## Test

`TestTwoLiarsBesideAServerThatIsDownCannotRepeatACopysPost` failed before the fix. `TestTwoLiarsCannotRepeatACopysPost` has the same attack with server 5 up, where the round must be published.
