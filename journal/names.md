# Names

**The code, its comments and the protocol use the terms of Go, distributed systems and cryptography. Users keep their everyday words.** No hashed label, file, flag or metric changed with them.
The work is not finished: two new readers of five files each still looked up 16 and 51 names. We mended those that were ours to choose. What is left is mostly the protocol's own nouns.

## The problem

We had written the code in the plain English of the guides, and it had become a private dialect. A mutex was "the turn", a hedged request a "canvass", and a half-repaired submission a "wreck".
*Seat*, *endorse*, *post*, *fingerprint* and *member* each meant two things. Comments said "it" and "one" where they should have named the thing. 534 lines outside the tests were over 120 columns; 151 are, nearly all for a long message.

## What changed

Older files of this journal use the words on the left.

| was | is |
| --- | --- |
| the turn, `Aside`, `Do`; `Bell.Ring`; `Slots` | the lock, `Unlocked`, `Locked`; `Signal.Broadcast`; `Semaphore` |
| `Canvass`, `pester`, `wreck`, `Series` | `HedgedRequest`, `retryEachPeer`, `partialRepair`, `round.Manager` |
| level; to post a statement; to lend and borrow | caught up; to submit; to serve and fetch for repair |
| bequest; endorsement | era snapshot; bucket signature, or succession signature |
| lobby, door, stranger | `connlimit`, `ChanListener`, unauthenticated connection |
| a client's seat; a bucket's member; piece | connection slot; submission ID; attachment |
| walk; twin; image | serialize; A/B file; snapshot |
| word; picks; slip; stamp | field element; selectors; item; MAC |
| veil; point; a table's fingerprint; fold | zero share; product share; sketch; text width |
| `guards`, `bites` | `mutate` |

## What stayed, and why

- **Nouns that operators read in `status`, in their files or in the guides:** era, card, seat, succession. Both readers asked for "epoch" and "descriptor". But the code would then have one word and the files another.
- **The protocol's nouns that have no better standard name:** terms, statement, bucket, claim, fragment, holding. "Batch" already means something else here. [The glossary](../docs/glossary.md) has each.
- **Spellings that are hashed or stored.** The label of a zero share is still `veil`. The protocol lists these.

## The test

Each reader was new to the code, had read only the README, and was given five files drawn at random.

| | names looked up | comments read twice | the worst |
| --- | ---: | ---: | --- |
| first five files | 16 | 8 | `walk`, `Half`, and a comment on an attack that took two other files to understand |
| five more, after mending those | 51 | 15 | names that point the wrong way: `Shared`, `Tip`, `news`; and `Member` for a submission |

The second count is higher because two of its files wire the whole server together, and it counts a name in each file. So the counts show no trend. We mended those too, and did not run a third reading.

**A wrong guess:** that going through every file once would be enough. Whoever has just read a package no longer sees its odd names.

## What renaming broke

- The search for checks goes partly by names, such as `Verify…` and `Check…`. Better names showed it three checks that it had missed. Each had a test.
- A script that carried the lists of checks over to the new names swapped the tests of `VerdictVote` and `VoidVote`. Removing the checks showed it.
- A type-aware rename does not see templates, or a pattern that selects test cases by label. One of each had to be followed by hand. The pattern would have dropped cases in silence.
