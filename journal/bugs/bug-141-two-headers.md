# A restart could lose the seeds of a client that sent two headers

## How it showed

[The repeated checks](../repeated-checks.md) left it as a lead. In a test, a server held one header of a client, and its disk was full. The client's other header was admitted and repaired.
When the disk had room, the losing header was written last in three of five timings. A restart takes the last record, so the server would have lacked seeds for which it had signed a receipt.

## Cause

Two tasks appended to the round's file, and each tried again by itself.

## Fix

A write waits for any write of another header of the same client. A header that has been replaced is not written at all.

One lock for all writes was built first. It would have made a repair wait for a full disk, or skip its write.

## Cost

A map of the writes that are under way.

## Test

`TestTheAdmittedHeaderIsWrittenLast` failed before the fix. `TestARepairSavesItsSeedsAtOnce` guards the repair's one attempt.
