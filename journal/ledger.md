# A ledger that a hostile proposer cannot hurt

The log orders entries, but its proposer may be one of the two liars, and can put anything in a block: garbage, or an honest server's
old entries a thousand times. Times here are from `go test ./internal/ledger -bench .`, five iterations each on a machine busy with other
work, so read them as rough.

## No sequence numbers

The usual defence against replay is a counter for each sender. A wiped server does not know its counter, and one lost entry holds up the
votes behind it. Instead every entry is idempotent, and quotas are charged only for entries that change something. One test
plays random entries into two ledgers, doubles every entry for one of them and restores it from its snapshot before every block.

Two things had to bend to fit:

- A server's later vote on a newsroom cannot *replace* its earlier one, or a replay would flip it back. Votes accumulate, and carry an
  expiry so that mistakes do not fill a server's 64 places for ever.
- "Changes something" is not enough for holdings. A liar could pad each new holding to 64 KB and make 50,000 valid entries a round,
  3 GB. So an entry costs its length plus 4 against a budget of 8 a client. An honest server spends at most 5, even with one holding an
  entry. The liar is held to about 14 MB, eight times an honest server.

## Everything follows at the end of the block

Entries only record what was said. Buckets, closes and verdicts are worked out once, after the last entry. A proposer then gains nothing
by putting a close before the holdings, or a give-up before the fifth vote. It also means that votes are never refused for arriving
before the previous round is finished, which would have needed the servers to send them again.

## Enrolments are verified last

An enrolment has two signatures, and an entry of 256 takes 45 ms to verify. Had that been done when the entry is parsed, like the
server's own signature, a proposer could make everyone spend 0.7 s on each 1 MiB block of replays, and each honest entry would be verified
once for every time the log looks at it. They are verified in `Apply`, and only for an enrolment that would otherwise succeed. A replayed entry
costs 0.23 ms. A forged enrolment bars its server until the next close, so a liar wastes one verification a round.

The cost is that the work is on one core, with the ledger locked: about 9 s in all for 50,000 enrolments, and up to 0.8 s for a block
that holds nothing else. That happens once in a client's life, so it was left. Verifying a block's enrolments on all cores is the next step
if it matters.

## A mistake that only real servers showed

`Published` was first refused for a round that five servers had already published, since it could change nothing that mattered. Then
`lanternwall status`, on seven healthy servers, showed some of them one and two rounds behind: the sixth and seventh votes were never counted.
A server that is merely the furthest away would have looked worse with every round. Such votes now count for 16 rounds more.

## A verdict is a bitmap

A vote must fit in 64 KiB even if every client is convicted; a list of numbers stops at 16,000. A bitmap costs up to 6 KB for one
culprit among 50,000, seven times a round, and nothing when there is none. It limits a federation to 500,000 enrolments in its life.

## Figures, for 50,000 clients

| | all honest | two servers hold a false header for every client |
| --- | --- | --- |
| parse and apply a round's 350,000 holdings | 83 ms | 118 ms |
| snapshot with that round open | 4.5 ms, 3.8 MB | 75 ms, 7.5 MB |

Not bounded here: the number of entries in a block. Each costs a signature check before the ledger sees it, so that limit belongs to the log.
