# A visit's end cut short the search for a withheld text

**Found by** a model that wrote none of the code, by reading. A test then showed it. The entry's copy of a round lacked a text, and the next server was silent.
The visit ended with its receipts after 0.7 s, when only that one had been asked. So two liars could hide a post from a visitor until a later visit.

**Cause.** Only the upload decided when a visit was over.

**Fix.** A visit also lasts while a new search is open, for three short timeouts at most. Three servers have been asked by then.

**Not chosen.** The client could say that its owner may leave, and search on. A server would then see when they close the page, which suggests whether they wrote a post.

**Cost.** A text that no server supplies makes a visit last about 6.5 s. So it does the next, if that is a new start and fetches the record again.
Searches that are taken up from the `recent` files hold no visit, or a hopeless one would slow them all. Each visit tries those in a new order.

**Test.** `TestAVisitLastsUntilThreeServersHaveBeenAskedForAText`.
