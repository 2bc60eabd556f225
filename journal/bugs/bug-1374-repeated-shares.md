# Two liars who asked for shares in turn kept a server busy

Found by [the model that read the reveals](../narrow-reveals.md#a-hostile-reading-of-what-was-built). It was called `repeated-shares`.

**Cause.** After a repeat, a server rested for as long as that took. Each peer has its own rest, so one liar's repeat filled the other's. In the test, repeats took 20 s of 20.9.

**Fix.** A repeat that falls in another peer's rest earns one three times as long. So each of two liars gets a quarter of the time.

**What failed.** At first the 100 ms that any resending costs were tripled too. Honest servers resend in an ordinary widening, and 300 ms is more than they wait for a share. `TestHonestServersWidenWithoutACheck` failed in 125 runs of 150.

**Not chosen.** With one rest for all, a liar who reads slowly could hold up an honest peer for as long as it liked. A threefold rest for everyone would halve the speed of a single peer that has restarted.

**Cost.** By calculation, a peer that needs shares again beside another such peer gets a quarter of the time, where it got a half. Beside two liars it got a third. That was not measured on real servers.

**Tests.** `TestTwoPeersWhoAskAgainInTurnLeaveAServerHalfOfItsTime` has lost its mark. `TestALiarsLongRestHardlyHoldsUpAnotherPeer` guards against the shared rest.
