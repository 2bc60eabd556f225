# `status` said that all was well beside another federation's list

**Found by** a model that wrote none of the code, with the real programs.

**Cause.** Only the part that erases posts asked whose list it was. `status`, `withhold` and `withhold --undo` read it without asking. So the next restart failed unannounced, and an undo did nothing.

**Fix.** All three read it as the server does.

**Cost.** `withhold` now needs a readable `federation.toml`, beside a running server too.

**Tests.** `TestStatusTellsOfAnotherFederationsList` and `TestNoCommandChangesTheListOfAnotherFederation`. Both failed before the fix.
