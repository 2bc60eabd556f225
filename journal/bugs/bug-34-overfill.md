# Members could overfill a factored table, and narrow down a sender

## How it showed

The review of b1f8cdc found it. About 6,200 colluders overfilled the narrowest table, took their own tags out of it, and counted the honest posts.
The post came back two rounds later, and ordinary dropouts shortened the list of suspects. With 26,000 colluders among 2,000 honest members, 136 suspects of 1,800 were left.

## Cause

The table's width followed the posts of earlier rounds. It halved after quiet rounds, and after a round with too few participants.

## Fix

Three rules, which [narrow claims](../narrow-claims.md) have since replaced:

1. The terms have room for a post from every member that has a number, and from a fiftieth more. No outcome narrows the table below that.
2. A round that admits more clients than its table's limit aborts unopened. Only members who enrolled after its terms can cause that.
3. At most 98,304 members have a number at once. The founders are told if their quotas add up to more, and `status` says when the federation is full.

We could have kept late members out of a full round instead. But that round would be published without people who tried.
A warning alone, above 98,304 members, would have left the review's worst case open. There 103,000 colluders named the sender.

An upgraded server replays older blocks. So the rules begin with the first block that has the new statement Upgrade ([since deleted](../upgrading.md)) from three servers.
The second rule also spares the rounds that had their terms by then. Some servers may have voted on those under the older program, and the others must vote alike.

## Cost

Nothing up to 6,024 members. These drills had all seven servers and the clients on three cores, with a period of 15 s. Each was run once.

| width | clients, and dropouts | a client sends, each round | a server takes in |
| --- | --- | --- | --- |
| 2,048 | 2,000, a tenth | 3.2 KB | 10 MB |
| 4,096, as at 10,000 members | 2,000, a tenth | 4.2 KB | 13 MB |
| 32,768, as at 50,000 members | 2,000, a tenth | 18.6 KB | 51 MB |

So the widest table costs each client 15.4 KB more. Of a server's 51 MB, 13 MB are the shares of the tags, which do not grow with the crowd.

Two earlier runs at that width gave 84 and 75 KB, which was the drill's fault. It did not take a dropout offline if the round before was still open, as it is with a wide table.
Each dropout then offered its header about thirty times, and was counted as dropped more than once.

`BenchmarkWorstRound` has one server's arithmetic for 50,000 clients at the widest table. That is 25 s of CPU with 1,400 posts, and 44 s if all post.
Of those, 23 s and 42 s come after the close. [Bug 140](bug-140-memory.md) has the memory. No whole federation of 50,000 was run for these figures.

- A wider table has an earlier cut-off, so a post takes longer to appear.
- A rush of enrolments past a width's limit aborts up to two rounds, whatever was posted. In a drill, 6,500 clients enrolled at once and rounds 2 and 3 aborted. All 6,500 then posted in one round.
- A federation of 100,000 no longer fits. One that already has more than 98,304 members keeps them, and can still be overfilled until enough expire.
- The two rounds that are open at an upgrade keep the old rule.
- A new statement, and eight more bytes in a snapshot.

## Test

- `TestColludersCannotNarrowASenderByOverfilling` has lost its mark. Its members now have numbers, and as many of its colluders enrol as the ledger lets in.
- `TestNoOutcomeNarrowsATableBelowItsMembers`, `TestNothingIsOpenedWithoutRoomForEveryClient` and `TestNoMoreMembersThanTheWidestTableHasRoomFor` have the three rules.
- `TestAnOlderProgramsBlocksKeepTheirRules` has the upgrade.
- The drill `everyone` allowed two aborted rounds, and now allows none.
