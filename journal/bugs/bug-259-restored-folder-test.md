# A test took a recognised post for a repeated one

## How it showed

`TestWithRealServers` failed once on a busy machine, in "a restored folder keeps its post". It said that the post was published again.
That case was then played 151 times on crowded cores. Six posts left the queue, and each was reported in the round that had first published it. None came out twice.

## Cause

The test was wrong. It took an empty queue for a second publication. But a client that hears from a server which lacks the last round fetches that round's digests. It can find its post there.

## Fix

The test compares the two rounds. If the post was only recognised, another client tries, so a post must still be kept for the test to pass.

## Cost

None.

## Test

The same case. Nothing in the client changed.

A second reader found it weaker in one way. A client could send its post again, and then recognise it in the first round. So the case now also fails if the post is sent at all.
