# One lost forward let two liars and a member have a round given up

A tester of [bug 129](bug-129-censored-crowd.md)'s fix, which caused it, showed it in the simulation. A link that stays broken still does it: that is [bug 211](bug-211-broken-link.md).

## How it showed

All seven servers were up, and vouched to the end. One push from server 1 to server 5 had gone unacknowledged. A member's submission reached two honest servers and the two liars.
Server 1 and the liars named server 5 as absent, so the submission was admitted. The liars served no seed, and the round was given up. Without the lost push it was published.

## Cause

A server names each peer to which it has lost a forward in the round's time, even one that has vouched. The two liars make that three names.
No forward was ever sent again. So a connection that broke under one batch was enough.

## Fix

A batch that fails is sent once more, on a new connection. The sender tries to connect for 5 s. Once the peer has acknowledged the batch, nothing is lost, and the peer is not named.

Censors gain nothing, because the peer then has every forward that it would have had without the break. Two rules keep that true:

- A batch counts as lost from its first failure until it is acknowledged.
- What is lost at the deadline stays lost for that round. The peer may have voted by the time that it comes.

A stream gives a second try only to its first failure since an acknowledgement. So a peer that is down or hangs up is sent no batch more than twice.

Server 5 could instead fetch what it lacks. That does not help here. Servers 1 and 2 both lack the seed of their own pair, and no other honest server has it.

## Cost

- When a peer goes down, its forwards are kept for 5 s before they are dropped. The limits on its queue are as before.
- A lying peer can have each of its forwards sent twice.
- With whole tables, an entry no longer reuses an upload's buffer. It did so after the seventh fragment was cut, so a second try would have cut another client's ciphertext.
  That is more work for the garbage collector. It was not measured.

## Test

`TestAPushGetsASecondTry` has a connection that breaks, and a peer that restarts. Without the fix both count as lost. `TestAForwardOutlastsABrokenConnection` has real servers, and a client that needs the second try.
`TestAForwardThatIsMadeGoodAfterTheDeadlineStaysLost`, `TestPushesToAPeerThatStaysDownAreDropped` and `TestAFragmentCanBeCutAgain` have the limits.

The simulation has links of its own, and its script simply declares a push lost. So the first case cannot show this fix. It stays, unchanged but for its name, as the test of bug 211.
