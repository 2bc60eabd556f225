# False hashes and a lost key leave a round stuck (open)

It is the known issue `stuck-round`. Found by the developers, who answered it with [the void](../void.md). It was listed as a limit, with no proof.

**Cause.** A reveal has three checks. Two liars commit false hashes, and a third server is lost for good. No check is then left that could verify the shares of five honest servers, once there are five again.

**To try.** More checks, for which each client would have to send more. That changes the protocol, and was not tried.

**Test.** `TestARoundWithFalseHashesAndALostKeyEndsByItself` is marked.
