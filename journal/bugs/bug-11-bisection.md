# Two servers could name a sender while a third was down

## How it showed

The review of b1f8cdc found it.

With one honest server down, two liars left half of the suspects out of a round, and read the count of posts in its tags.
If the post was in, they cast no vote, and the round was given up. The post came back, and they halved again. In the simulation they named one sender of 200 in 19 minutes.

## Cause

Servers released their shares of the tags while the ledger could still give the round up.

## Fix

There is a new statement, Audited. A round with five alike can no longer be given up, and no share of the tags leaves before that. See [Opening the tags](../../docs/protocol/round.md#opening-the-tags).
Such a round waits for five honest servers. Five operators can void it.

Counting the hashes of the tags would have needed no new statement. But whole tables have no such hashes, and blocks in an old log would have been replayed under a new rule.
No honest server put Audited in an old log, so such a log replays exactly as before. The earlier blocks of the ledger's test vectors kept their hashes.

Two liars could still put Audited in an old block. That is [bug 80](bug-80-planted-audit.md).

Whole tables needed more. Their fragments are in memory only, so after a power cut an audited round could never have come out.
They now open the ciphertext sum as a step of its own, and sync it before Audited. A server that lacks it fetches it by its hash.

Liars cannot choose an overfull abort after they see the tags: five equal votes decide, and the table was fixed at the close.
Colluding clients could still cause one beforehand. That was [bug 34](bug-34-overfill.md).

## Cost

- One more block in every round that opens tags. Whole tables also take one more opening and one more synced file. The time at full size was not measured.
  In the drill `traitors`, the median from close to cosignature rose from 1.7 s to 2.3 s. That is one run each, on five busy cores, and includes witnessing.
- With three faults, a round that would have been given up now holds up the bulletin until one fault ends.
- A new statement, a new request, a new last part of the snapshot, and new numbers for two steps of whole tables. All seven servers must switch together, and cannot switch back.

## Test

- `TestTwoServersCannotBisectTheCrowd`, for both kinds of table.
- `TestAnAuditedRoundWaitsAndComesOutWithFiveHonestServers` and `TestFiveOperatorsEndARoundWhoseTagsCannotBeOpened`, for both kinds.
- Every schedule of the simulation now checks that no share of the tags leaves while the round can be given up.
- `TestTrapAnAuditedRoundIsNeverGivenUp` has the ledger's rule.
