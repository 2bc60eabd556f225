# Two liars could hide a last copy beside two unheard peers

**Found by** [bug 171](bug-171-move-drops-archive.md)'s fix, which left this case.

**Cause.** `status` named a text only if three peers said that they lacked it. Two liars who claimed to have it, and two peers that were down, left only two.

**Fix.** If any peer lacks a text that at most two say that they have, `status` says to keep the archive. It names the post only as before, so liars still cannot make one up.

**Cost.** While two peers are down, two liars can raise that note for nothing.

**What has no fix.** A text is lost if all who hold it erase or lose it before another has fetched it. `withhold` waits until five servers have the round, but a court's order cannot wait for ever, and two of the five may lie.

**Test.** Two rows of `TestStatusNamesLastCopies` failed before the fix.
