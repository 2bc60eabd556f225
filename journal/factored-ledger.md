# What the ledger does for factored tables

Factored tables asked four things of the federation and its ledger: a choice of table, a rule for the width, seeds from the servers
themselves, and an order for the hashes of the servers' points. The rules are in [the protocol](../docs/protocol.md#the-ledger). This
page says which choices were open, and why we took the ones we did. The other options were weighed on paper, unless a test is named.

## The choice of table

It is part of the federation's ID, and the file must state it. A file that left it out would change its meaning on the day that the
default changes.

A ceiling and a quiet capacity exist because a whole table costs every client hundreds of kilobytes. The picks of the narrowest
factored table are one kilobyte, so there is little to save by shrinking it. A ceiling would need a chance, which factored tables do not
have. So a federation of factored tables has neither. Giving one is an error: an operator should not believe in a limit that does
nothing. The drill drops a workload's `quiet_capacity`, so that one workload serves both kinds.

## The width

The terms carry the width as their *capacity*. We thought of renaming the field, or of putting the limit in it. But the word is already
true. A whole table made for c posts takes a burst of 1.4c, and a factored one takes 3c.

Three details needed deciding.

- **The crowd's size stops growth, and never narrows the table.** The obvious code keeps the width between the least and the most in
  every round. But a round that gave up has no participants. Tried in `TestWidths`, that took a width of 32,768 straight to 2,048.
- **Growth doubles the decided round's width, and not the newest.** Terms apply two rounds later, so a rise in demand is seen twice
  at the old width. Doubling the newest gave 8,192 where 4,096 was enough.
- **Quiet is judged against the newest width,** because that is the one that would be halved.

`TestFactoredBursts` plays the real ledger against a model, in which a table fails at one post over its limit. It has no dropouts and no network.

| clients | posts, round by round | aborted rounds | widest table |
| --- | --- | --- | --- |
| 10,000, and 600 who always post | 900, 1,400, 900, 4,800, 900, … | 0 | 4,096 |
| 10,000 | 900, then all of them three times | 2 | 4,096 |
| 50,000 | 900, then all of them three times | 2 | 32,768 |
| 5,000 | 900, 1,400, 0, 0, 4,000 | 0 | 2,048 |
| 50,000 | 900, 900, 2,000, 3,000, 2,000, 900, … | 0 | 2,048 |

Two aborted rounds is the least possible for a sudden burst that lasts: the second has its terms before the first is decided.

50,000 is just over the limit of a width of 16,384, which is 49,152. So one overfull round at that size costs each client 16 KB of picks
a round for an hour, and not 8. About 6,200 colluders can cause that. About 3,100 can hold the width at 4,096 without aborting anything.

## The servers' contributions

A contribution is a member of an ordinary Holdings entry, so repair, buckets and quotas need nothing new. Its number had to be one that no
client has. Numbers just above the last client's, 500,001 to 500,007, looked natural. But they lie in the last byte of the bitmap of the
convicted, so a vote could have named them. The numbers are now near 2³², where no vote reaches.

## The hashes of the points

A check of a table judges the first k hashes, and its coin is opened once there are k. So the list may only grow at its end.

The hash of the texts may be posted beside the vote, to save a block. Which table it is a hash of depends on the verdict, so it names a ballot.

| option | what is wrong with it |
| --- | --- |
| Put the hash in the vote | The ledger takes no vote after the fifth. If two liars are among the five, only three true hashes are in. |
| One hash for each server, whatever its ballot | A server whose ballot lost could never give a point. |
| One for each server and ballot | A liar makes up ballots, and the state has no bound. |
| **One early hash each. The verdict keeps the winners, and the rest may commit again** | A liar gets a second try, but only behind every hash already in the list. That is no more than it gets by waiting. |

Hashes of the tags are taken only until the verdict. By then three honest servers have the tags on disk, and anyone can fetch them by
their hash. The list is kept all the same, so that no list ever shrinks.

We took out or bent 32 parts of these rules, one at a time, and a test failed each time. The traps among them are in [traps.md](traps.md#the-ledger-receipts-and-invitations).
