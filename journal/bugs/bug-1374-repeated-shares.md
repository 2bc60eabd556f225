# Two liars who ask for shares in turn keep a server busy (open)

It is the known issue `repeated-shares`. Found by [the model that read the reveals](../narrow-reveals.md#a-hostile-reading-of-what-was-built). Neither list had it.

**Cause.** After a repeat, a server rests for as long as that took. Each peer has its own rest, so one liar's repeat fills the other's. In the test, repeats took 20 s of 20.9. An honest peer waits for two makings at most.

**To try.** One rest for all peers. It must not let liars put off the repeats that an honest peer needs after a restart. It was not tried.

**Test.** `TestTwoPeersWhoAskAgainInTurnLeaveAServerHalfOfItsTime` is marked.
