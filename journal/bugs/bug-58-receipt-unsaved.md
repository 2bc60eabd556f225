# A server that could not write still signed receipts

## How it showed

A tester of the servers found it, with one disk out of inodes. New files failed, but the log could still append.
For several rounds the server said `disk-failing`, and signed 46 of 78 receipts all the same. No post was lost, because admission still took five servers that had saved it.

## Cause

With factored tables, a server signed a bucket as soon as it had the seeds in memory. Another task saved them.

## Fix

Before it signs a bucket, a server saves whatever it has not yet saved of it. That includes seeds from a repair.

A second tester ran the case again. The receipts were now true, but a few were still signed while another file could not be made. The guide says that such a server acknowledges nothing, so it now waits for that too.

## Cost

A server that is among the last two to get a submission may make one more synced write for that bucket. It was not measured.

## Test

`TestAServerSignsNoBucketBeforeItsSeedsAreOnDisk`.
