# `newsroom list` always failed for a quota of millions

Found by a model that wrote none of the code.

**How it showed.** It blamed the network after 25 s. `cancel` of a large range said the same, though it had been done. Beside two paused servers, any list took 50 s.

**Cause.** All pages had to come on one connection, at the servers' limited rate. And each request waited for all seven.

**Fix.** Each 250,000 get connections of their own. The last two servers get 3 s after the fifth. `cancel` says that it was done, even if the listing fails.

**Cost.** Ten million take minutes, and the command says so.

**Test.** `TestALargeQuotaIsListedBesidePausedServers`.
