# `status` misled during a wait, and in a stuck round

A model that checked two runs against the promises found both.

**Cause.** It said that a change goes on by itself while the server waited for its operator. And a server that had opened a stuck round advised against a void, and left out the guide's last resort.

**Fix.** The first sentence names the wait. The second says that a void may be the only way out, and points to the guide. That server still refuses to vote.

**Cost.** None.

**Tests.** `TestAChangeIsNotSaidToGoOnByItselfWhileTheServerWaits`, and a row in the operator's table of advice.
