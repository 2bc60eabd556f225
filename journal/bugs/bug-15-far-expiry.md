# One server's vote could end `status` and all voting

## How it showed

The review of b1f8cdc found it.

One server voted on a newsroom, with an expiry in the year 10000. Every server then answered `/status` with 200 and no body.
Each vote begins by reading the status, so nobody could vote, not even to replace that server. A restart did not help.

There was a second way, found by reading. About 34 newsrooms with many cancelled ranges made a status longer than the 4 MiB that the commands read.

## Cause

The status copied times and lists from the ledger without a bound. JSON has no year after 9999, and the server ignored the encoder's error.
The cause was hard to see: the commands called every failure "no server answers", and the web server threw away what it knew of panics.

## Fix

- A later time is shown as the year 9999. The ledger's rules are as they were, so a vote that is already there does no harm either.
- The status lists each newsroom's 32 highest cancelled ranges, and says how many it left out. It lists the newest 1,000 removals. The ledger or the wire bounds every other list.
- A status that cannot be encoded is a 500 with the reason. The commands keep an error's cause, and read up to 16 MiB.
- A panic in a web request is logged, at most once a minute. The log has its type and the lines of code, and no value, since a value could hold an address.

## Cost

`status --json` no longer has every cancelled range or every removal. `/api/v1/removals` still has every removal, and a newsroom can still list its own invitations.
A liar's vote can still stay pending for ever, in one of that server's own 64 places.

## Test

`TestOneVoteCannotSilenceEveryOperator` and `TestOneLiarsVoteDoesNotDisableStatusAndVoting` use seven servers.
`TestTheStatusOfTheFullestLedgerCanBeRead` builds its lists by hand: no real ledger was filled so far.
The rest are `TestAReplyThatCannotBeMadeIsAnError`, `TestAnErrorOfThePrivatePortKeepsItsCause` and `TestAPanicIsLoggedOnceAndWithoutTheReadersAddress`.
