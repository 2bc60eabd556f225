# The page could say that the servers had a post which they never had

Found by a model that wrote none of the code, by reading. It could not make a record late enough on the real programs.

**How it showed.** In long rounds, if an upload fails and its round's record is late, the next visit's page would say "The servers have it. You may leave."

**Cause.** It said so of any post that had been sent, once a visit had receipts, though those were for a later round.

**Fix.** It says so only if the receipts are for the post's own round.

**Cost.** None.

**Test.** `TestAPostIsCalledSavedOnlyWithTheReceiptsOfItsRound`.
