# A damaged vote passed for a torn end

## How it showed

Those who made and reviewed the first fixes of the log found it.

A test changed one bit in each byte of a file of two votes. In 145 of 299 cases the server lost a vote and reported nothing.
It would have signed at that step again, without the wait of a server that knows of a loss.

## Cause

Damage was reported only if an intact record came next. But the last record was always the server's own newest vote, which may be its lock.
And a damaged length led the reader past the records that followed.

## Fix

Each write now ends with a short record that holds no vote. After a bad record, the reader looks for an intact one at every byte.

Damage between two locks uncovered the older one, whose block a rewritten file no longer has. The signer then refused every prevote, and with two servers silent the log could stall.
Now a server that has lost votes drops a lock that has no block. It is then no worse than a server with an empty disk.

## Cost

About 30 bytes for each signature. The time was not measured.

A liar can put such a record inside a block. If the write of that block is torn, the server reports damage where there is none, and waits as after a loss.

A file that is cut short, or whose whole end is overwritten, still looks like an append that never finished. Nothing in the file can tell the two apart.
The mark of progress now can: see [bug 53](bug-53-votes-cut-short.md).

## Test

`TestNoChangedBitLosesAVoteUnnoticed`. It also cuts the file at every byte, and demands no report.
`TestDamageBetweenTwoLocksDoesNotSilenceAServer` has the older lock.
