# A shutdown erased a post that was called `queued`

## How it showed

A tester of the clients found it, with no fault of any server. `lanternwall post` had said `queued`, and was waiting. The machine was shut down.
After the restart the queue was empty. A power cut would have kept the post.

## Cause

The command took SIGTERM for Ctrl-C, and cancelled the post.

## Fix

Only Ctrl-C cancels. On SIGTERM the command stops watching, and says to look at the page.

## Cost

None.

## Test

[source.txtar](../../cmd/lanternwall/testdata/source.txtar) sends each of the two signals.
