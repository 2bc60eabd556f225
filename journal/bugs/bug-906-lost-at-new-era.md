# A server that loses its data as an era begins waits for the word

Not mended: `lost-at-new-era`.

## How it showed

A model that wrote none of the code stopped two real servers, had the other five change the rules, and erased one's `data` as it entered the new era. It waited for lost votes, though it had cast none. Nothing was lost.

## Cause

The mark names the old era until the first vote of the new one, so it counts as absent. The only other proof of having signed nothing is the permit, which is in `data`.

## Why it is open

Any fix lets a server sign where it may not today, so it needs a hostile review first.

A home whose mark ends the old era could count as "signed nothing" while the new log has no block. But a copy of the home from that moment has the same bytes, after the server has voted on block 1, and that block can be undecided for hours.
Today's rule takes the same risk for a copy from the last block of any log. The mark would have to be rewritten on entering the era, and only by a server that gets a permit.

## Test

`TestADiskThatIsLostAsAnEraBeginsNeedsNoWord`, which is marked.
