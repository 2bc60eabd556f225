# A server that lost its data as an era began waited for the word

**Found by** a model that wrote none of the code. It stopped two real servers, had the other five change the rules, and erased one's `data` as it entered the new era. That one waited for lost votes, though it had cast none. Nothing was lost.

**Cause.** The mark named the old era until the first vote of the new one, so it counted as absent. The only other proof of having signed nothing was the permit, which is in `data`.

**Fix.** With a valid permit on disk, and an intact mark of an earlier era, the server marks "entered, and signed nothing". [The design](../late-close.md#lost-at-new-era) is built with its review's three changes, one of which is [bug 1201](bug-1201-later-mark-overwritten.md).
The mark is written at each start, after the data folder is opened, and not while the era is entered. So a crash needs no case of its own, and an upgrade is covered too.

**Cost.** One more write in each era. A home that is copied just then, and restored without its data after a vote on block 1, can sign twice. That risk is taken at every other height too.
A server still waits if it loses its data before that write, or if block 1 is decided without it and a peer then stops.

**Tests.** `TestADiskThatIsLostAsAnEraBeginsNeedsNoWord` failed before the fix. `TestWhenAMarkSaysThatALogIsEntered` has restored data, each kind of mark and permit, and a loss after one vote.
