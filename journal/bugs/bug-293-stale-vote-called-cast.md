# After a short pause, `vote` said that a vote was cast, and sent none

## How it showed

A tester of [bug 287's fix](bug-287-stale-vote.md) found it, with real servers. The bug is older than that fix.
A server had voted to suspend a newsroom. It was paused for 2 or 3 s, while a change of the quota carried. That ended its vote.
Its operator then ran `vote suspend` again. The command said "Voted", 3 times in 6, but the log had no such vote.

## Cause

The command sends no vote that the server's ledger already has. That ledger was stale.

## Fix

That answer too waits for a block that is no older than the question.

Other kinds of vote still believe one status when it says that they are cast. No wrong answer was shown for them.

## Cost

Repeating a vote on a newsroom has the costs of bug 287's fix.

## Test

`TestAStaleLedgerDoesNotSayThatAVoteIsCast` failed before the fix. In the tester's run each "Voted" is now true.
