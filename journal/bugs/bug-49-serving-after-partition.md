# A server said `serving` on old blocks, after a partition

## How it showed

An independent check of the promises found it.

A partition healed. For a tenth of a second, a server that was far behind went from `log-stalled` to `serving`.
It told clients that it was not stalled, and gave them an old round as the next.
The fix for [stale answers](bug-05-stale-answers.md) had mended that only for readers, and for a server that starts.

## Cause

Any block ended a stall, however old it was. With no fresh report, the server took its own newest block for the log's.
There was a second way, found by reading. A process that woke from a pause could take a reply from before the pause as a fresh report.

## Fix

After a stall, a server must show what it must show after a start: its log is current, and its archive has every final round.
The same holds once its log has not been current for half a period, or five seconds if that is longer. That covers a pause, and liars who feed it old blocks.
A report that comes after its timeout is dropped. See [Answering](../../docs/protocol/recovery.md#answering).

## Cost

After a stall, a server takes clients only once it has four reports, and the rounds that are being co-signed.
A server whose peers' reports stay late turns clients away, although it gets blocks. Its votes to close a round do not count that time as a stall.
A server that is fed old blocks can still say `serving` for half a period and three seconds. None of this was timed.

## Test

`TestOldBlocksDoNotMakeAServerServeAfterAPartition` uses seven servers. `TestAReportFromBeforeAPauseIsNotFresh` has the late reply.
