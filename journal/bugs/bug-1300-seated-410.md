# A server with a seat answered 410 Gone

**Found by** a model that wrote none of the code, with the real programs. It moved a server after a change of era, and started it out of its peers' reach.

**Cause.** Every server that stands by had the site of one without a seat. So did one that waits for its era's snapshot, its disk or an upgrade.

**Fix.** One with a seat answers 503 to all but `/federation.toml`. That costs nothing.

**Test.** `TestOnlyAServerWithoutASeatSaysThatTheBulletinIsGone` failed before the fix.
