# A client that had just enrolled could make a header with no number

Found by a model that wrote none of the code.

**How it showed.** Beside two paused servers, 8 of 420 new clients made their one header for a long round with the number 0. Every server refused it, and they said "entering" for the rest of the round.

**Cause.** The client took its number only when the choice of an entry reached a usable link. That choice stops at a link that is still starting, while an earlier entry may have become usable.

**Fix.** The number is taken after each choice, whenever the entry is usable.

**Cost.** None.

**Test.** `TestAClientWithAUsableEntryHasItsNumber`.
