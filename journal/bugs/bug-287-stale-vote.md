# After a short pause, `vote` said that there was nothing to vote on

## How it showed

A tester of the archive's fixes found it, with real servers. One was paused for 2 or 3 s, while a suspension was lifted. Its operator then ran `vote suspend`.
The command said that the newsroom was already suspended, and cast no vote, 4 times in 7.

## Cause

The command believed one status. The server had not yet noticed that it was behind.

## Fix

Before it gives that answer, the command waits for a block that is no older than its question. `status --json` has the new field `ledger_time`.

## Cost

That answer takes about half a second longer. If the server's clock is over 30 s ahead of the log, the command says that it cannot tell. A clock that is behind hides that much of a pause.

## Test

`TestAStaleLedgerDoesNotSayThatThereIsNothingToVoteOn` fails without the wait.
