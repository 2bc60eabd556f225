# Whoever timed a record chose the round of a retry

## How it showed

The review of b1f8cdc found it.

A client missed round 3. With record 3 just before the next cut-off, its post came out in round 4. With the record 0.6 s later, it came out in round 5.
The client was in both rounds. So the network, or two servers that have each record first, could sort their suspects into two rounds.

## Cause

With factored tables, a post that had merely missed round N could go in N+1, if record N came in time. Asking three servers for the record kept the choice from the entry, but not from the network.

## Fix

A post that is not in round N always waits for N+2. Everyone in N+2 has record N, because it carries the terms of N+2.
The urgent fetch of a record, which served the quicker retry, is gone. The simulation and the drill's rule `patient_retry` now demand the wait of every retry.

## Cost

A post that misses a round comes out one period later than before. That is a tenth of the posts, if a tenth of the clients drop out.
With whole tables, and at periods under 10 s, nothing changes.

## Test

`TestTheRoundOfARetryDoesNotDependOnWhenTheRecordCame` in `client` failed before the fix, and passes with it.
`TestTrapRetryDoesNotShowWhoHadTheRecord` in `internal/client/outbox` has the same case.
