# A liar or a few members could use up a server's processor below the level of messages

## How it showed

The review of b1f8cdc found it.

One peer sent TLS key updates to a server with one core, at about 20 Mbit/s. Every round that needed that server stalled. Thirty members could do the same.
One connection cost 23 s of CPU in 30 s. A member's budget is 0.2 s.

## Cause

Each key's budget counted messages. Once the key was known, nothing limited what lay under them: key updates, padding, records of one byte, WebSocket pings, and the records of HTTPS around a WebSocket.
A new handshake was charged to nobody in particular.

## Fix

- After the handshake, a record of our own TLS must hold data and nothing else. The first one that does not ends the connection. That holds at both ends, and on the log's links.
- Every layer charges the key for each short piece that it reads, before it works on that piece. HTTPS may be padded by honest proxies, so all its pieces are charged, and none is refused.
- Each key has a rate of handshakes. A connection beyond it waits, and counts as unauthenticated meanwhile.

A key that is over a limit only waits. Nobody else can spend its budget, so nobody can be locked out. [The protocol](../../docs/protocol/links.md#links) has the numbers.

## Cost

The protocol now forbids key updates and padding. Go's TLS sends neither. A socket is read one long record at a time; the speed of that was not measured.

A server does a handshake's work before it learns the key. So a member who hangs up without waiting can still cost what any stranger can, within the limits on strangers. No budget of a key can change that.

## Test

`TestKeyUpdatesCountTowardsABudget` measures a real server's CPU time. A member now costs 0.3 s in 30 s, with its first 32 handshakes counted three times over, and a peer 2.4 s.
The quick tests are `TestARecordHoldsOnlyData`, `TestShortPiecesAreChargedAtEveryLayer`, `TestPingsAreCharged`, `TestEveryFrameIsCounted`, `TestAMemberPaysForItsHandshakes`,
`TestAMemberPaysForRecordsOfOneByte`, `TestAPeerPaysForItsHandshakesAndPieces` and `TestAPeerIsNotServedBeyondItsHandshakes`. They count charges. The CPU time of short pieces was not measured.
`TestNoHonestStreamIsTakenForSomethingElse` cuts an honest stream at random, passes deadlines in the middle of records, and ends with close_notify.

The attack on whole rounds needs a core for the victim alone, and five minutes, so it is run by hand:

```sh
go build -o lw ./cmd/lanternwall && go test -tags slow -c ./drill/attack
taskset -c 1-3 ./attack.test -test.v -test.run TestALiarsKeyUpdates -program ./lw -victim 0
```

In one run with the fix, all five attacked rounds were published with the whole crowd, within 0.9 s of their close. The victim used 5.8 s of CPU a round, against 4.3 s without the attack.

The drills `strangers`, `restart` and `exhaust` passed on four cores of a busy machine. `floods` needs six, and failed there both with the fix and without it.
With it 228 submissions missed their round, and one client missed four in a row. Without it 173 did. That was one run each, so it does not show whether the fix matters.
