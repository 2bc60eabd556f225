# The test of HTTPS raced the federation's first open round

## How it showed

`TestHTTPSServesReadersAndKeepsNothingOfThem` hung once, on three busy cores. Its client was connected to server 1, and took part in none of 80 rounds.

## Cause

The test shut six web ports, and only then started its client. A client must [hear from three servers](bug-06-old-folder.md) before its first header, except in the first round of an era that admits anyone.
So the test passed only if six restarts ended before round 2 closed. The client was right to wait, though "no server can be reached" overstates it.

## Fix

The client starts first, and takes part in a round. The ports are shut after that, and the post is written later still. So the post has no way in but server 1's HTTPS, as before.

## Test

It passed three times alone, and six times of six at once on three cores. A client that misses a round that is given up during the restarts would still wait. That was not seen.
