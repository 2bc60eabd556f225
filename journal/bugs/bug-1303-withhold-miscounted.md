# `withhold` said that under five servers had an old round

**Found by** a model that wrote none of the code, by reading. A test then showed it.

**Cause.** The command took the server's ledger for the truth, though that of a server that is catching up is old.

**Fix.** It says that this server so far knows of fewer than five that have the round, and names its state. It still refuses, since the round may be new. That costs nothing.

**Test.** `TestWithholdOnAServerThatIsCatchingUpDoesNotCountTheOthers` failed before the fix.
