# A post that was cancelled without a line was published

## How it showed

A tester of the clients found it, with real programs. The client had been cut off, or had just started. Its page offered Cancel, and the owner pressed it.
The line came back within three seconds, and the post was published, in 8 tries of 8.

## Cause

A round takes a post that is cancelled after its cut-off. This client did not yet know that round, so [the page](bug-111-late-cancel.md) could not say that it was too late.
Only the next save between rounds would have made the cancellation final.

## Fix

Cancelling takes that step at once. A cancellation is now overruled only by a cut-off that the client knew.

## Cost

An entry that delays a round's terms past its cut-off can make a later cancellation count. It already could, by three seconds more of delay.

## Test

`TestAPostThatIsCancelledOfflineStaysOut` fails without the fix.
