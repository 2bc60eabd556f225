# Narrow claims: the ledger, records and clients

**Result.** A round is *final* when it and all before it have ended. That one flag makes the terms, allows co-signing and freezes an era.
One statement, Commit, serves every reveal. Records have room for 500,000 posts, and a reader holds more than 24.6 MB only after five signatures on the round's size.
The last commit with the factored sizer, the widths, CommitTags and CommitTexts, and the cap of 98,304 members is 18949ba6. [The arithmetic](narrow-claims.md) has its own file.

## When terms are made

A flood makes a round late, and the round after it can end first.

| option | what goes wrong |
| --- | --- |
| at the verdict, as before | rounds keep opening behind a widening, and work piles up |
| when the round itself has ended | N+1 can end before N+3 can have terms. One server signs empty terms and a slower one the true terms. Empty terms also mean that the era ends |
| **when it is final** | there may be no open round for a while. Chosen |

The second was the first design. A review on paper found the fault before it was built. For the same reason Opened hashes the record without terms: otherwise a liar could serve the right posts with false terms.
An era freezes when its last round is final. A frozen ledger then needs no exceptions for Commit, Opened and VoidVote, and the whole tables' sizer cannot change after the era snapshot is hashed.

The cost: terms come one confirmation later than they did. That is inside the period of slack that a deadline has, unless the round is already late.

## Commit

It names no ballot, so the list of early hashes is gone. Reveals are bounded by the admitted clients: at most 247 today, where a fixed bound would have let two liars log 6,000 urgent statements a round.
The lists are dropped when the round ends.

## Rounds of 500,000 posts

The largest round grew from 24.5 to 86.5 MB. A client sets memory aside when a message announces its length, and a round's signatures come last.

| option | a liar can make a reader hold | cost |
| --- | --- | --- |
| raise the limits | 86.5 MB, at any time | none. Even for clients that do not read, by calculation, a liar's waste would go from 15.5 to 18.5 MB, over what `TestHostileEntriesWasteFewBytes` allows |
| put the signatures first | as before | a second format for stored rounds |
| **prove the size first, above 131,072 posts** | as before, or the size of a round that five have signed | one more request or message, for such rounds only. Chosen |

A reader fetches the round's tlog-proof. A client is sent the brief first, as a *herald*. Neither needs a new message. Servers take 86.5 MB from a peer without proof.

Three limits were below the new largest round, and none names `record.MaxRound`:

- The burst of the limiter between servers was 64 MiB. A token bucket refuses more than its burst, so a server that missed such a round could never have fetched it.
- Members who are not in good standing could have 64 MiB unread. Each would have been disconnected for its own copy. Raising that limit broke the test of their memory, so a lone copy may now exceed it.
- A client's download limiter would have ignored an update above its burst of 32 MiB. It is now charged in pieces.

## Unrecovered posts

Colluders can take their own posts out of a sheet that did not peel, and read what is left. So a post that is missing from such a round is kept for its owner.
A receipt makes no difference, because the entry decides who has one. The price: a post that was never admitted to that round is kept too. The tests are `TestAnUnrecoveredPostGoesAgainOnlyOnItsOwnersWord` and `TestOnlyAPostThatAFactoredRoundMayHaveLeakedIsKept`.

`TestColludersCannotNarrowASenderByOverfilling` is gone. It played aborts of overfull factored rounds, and the ledger now refuses that verdict (`TestAFactoredRoundHasNoAuditedAndNoCount`).

## Not measured

The time and memory that a browser needs for the largest round.
