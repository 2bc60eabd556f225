# A refused proxy password was blamed on the network

Found by a model that wrote none of the code.

**How it showed.** The proxy rejected the password, and `join` said that no server could be reached. It could also print "Step 3 of 2".

**Cause.** Only a failure to reach the proxy was told apart. Each new attempt counted its steps again.

**Fix.** `join` says that the proxy refused it, and names each step once. The library has no values for those errors, so the test pins their texts.

**Cost.** None.

**Test.** `TestJoinSaysThatTheProxyRefusedIt`.
