# One liar had a client demote all five honest servers

## How it showed

The review of b1f8cdc found it.

A liar was a client's first choice. It called the client expired, which kept its link open beside the honest entry's. It then brought three records first, and the entry was demoted.
After 27 rounds the client's first two choices were the liars.

## Cause

An entry was demoted for being outrun three times. But liars can have each record before any honest server.

## Fix

A record now counts against a server only if the record fell late while that server was the entry.

A review found that this was not enough when rounds take more than half a period. Each record is then late at an honest entry too, and a liar can still bring it first.
So an entry that sends the latest record after another server did is now cleared as well.

We first considered ignoring records that were not asked for. That leaves a liar who *was* asked: it lets a record fall late, steps back for an honest entry, and outruns that entry.

## Cost

None in bytes. An entry that hides records is demoted after three late ones, as before.
One that sends each record just after another server has done so is not. It could already avoid demotion by bringing one record in three. The client has its records from the others.

## Test

`TestALiarCannotHaveEveryHonestServerDemoted` and `TestAnEntryIsNotDemotedForRecordsThatWereLateAtAnother`, in `internal/client/session`. Both failed before the fix.
So did `TestAnEntryIsNotDemotedWhenTheFederationIsSlow`, before the review's change.
They use scripted servers. The attack was not played with real ones.
