# A client whose folder was restored or copied published a post twice

## How it showed

The review of b1f8cdc found it.

A post was waiting when the folder was backed up. It came out in round 4. The backup was put back, and it came out again in round 8.
Two equal posts point to whoever was present both times.

## Cause

Nothing outside the folder said which rounds the client had been in.

## Fix

The ledger keeps each member's last admission: the round, and four bytes of the header's hash. Every Status carries it.
A folder is written before each header leaves. So an admission in a round that the folder has not used can only be another copy's, and no crash can fake one.

After a start, or after rounds that it did not use, a client makes no header until three servers agree. Three that name such an admission prove a copy.
The client then [keeps](bug-13-voided-post.md) every waiting post, tells its owner, and goes on. Three current servers that name none prove that there was none.
Two copies that run at once make two headers for one round. The one that is refused goes round the servers anyway, and sees from the hash that the other got in.

The admission belongs to the key, so it outlasts an expired number and a change of era.
Servers that are upgraded replay older blocks from different snapshots, and must still reach one state. So nothing is remembered until [audits count](bug-80-planted-audit.md), which they never did before the upgrade.

## Cost

- A client that starts, or comes back, makes two more handshakes. It takes part only if it can reach three servers, where one was enough.
  `TestClientsFollowReplacedServers` hung for that reason. Its returning clients may now hear the others' Status, once they know the era. They still send only to one server.
- A snapshot has 12 more bytes for each member, and a Status has 12 more. Snapshots have version 2 from the first audited round on. Older ones load.
- Servers keep the last round of each member for good. They saw it anyway, and it says nothing of posts.
- Admissions from before the upgrade are not known. A backup from before it was found out only if the client had taken part since. That is [bug 81](bug-81-restored-after-upgrade.md).

None of this was measured with a large crowd.

## Test

`client/old_folder_test.go` has the first case, two liars who hide a copy or invent one, a server that is behind, crashes, two copies at once, and equal traces.
In the simulation and the drill, liars now claim a copy, and no client may believe them.
`TestAnOlderLogReplaysToTheSameState` replays the vectors of the last program without admissions.

## What a review found

Each test failed before its fix. The first two faults published a post twice.

- A round whose write failed counted as the folder's own. A copy that ran while the disk was full was never looked for.
  Now only a header that could leave counts. A client with a full disk therefore asks three servers, about every second round. See `TestACopyIsFoundThatRanWhileTheDiskWasFull`.
- Posts were kept only in memory until the next round's write. If the copy was known only by its header's hash, a crash in that time set them free, after the owner had been told that they were kept.
  Now finding a copy writes the outbox, with posts or without. See `TestACopyThatWasFoundIsNotForgottenInACrash`.
- At first a new kind of Holdings began the remembering, and the old kind was ignored from then on. One liar could put the new kind in a block before the upgrade.
  Every server that replayed the block would then have dropped the admissions after it. Now five Audited begin it, and Holdings has one kind again. See `TestPlantedStatementsChangeNoAdmissionInAnOlderLog`.
  Until a federation's first audit, no copy could then be found. That is [bug 121](bug-121-before-first-audit.md).

## A copy that is cut off

Two copies make a header for the same round. One is admitted with the post, and stops. The other is cut off or crashes for the rest of that round, and is back for the next.
It took the round for one that it had missed, and sent the post again.

Now a nonce is a hash of the key, the post's ID and the round, so both copies give a post the same digest. A client without a receipt already fetches the round's digests.
It now looks there for each of its posts, since the other copy may have chosen another. Nothing on the wire has changed.
`TestACopyThatIsCutOffForARoundPublishesNothingTwice` failed before. `TestACopyFindsThePostThatTheOtherChose` has the second case.

It costs 64 passes over the digests in a round without a receipt. And a post's ID, with the key, now shows who wrote the post. The ID is erased with the text.
Three older tests now change the nonces in their records, so that they still need the servers to find the copy.

## A copy that lacks the record

The copies choose different posts for round N. The one that is cut off builds N + 1 before it has the record of N, and chooses the post that the other has published.
`TestACopyThatLacksTheRecordPublishesNothingTwice` showed it. [Bug 150](bug-150-copies-in-turn.md) has the cure. We had tried two others, and took both out:

- **Asking three servers after every round without a receipt.** Overloaded servers got 9.5 handshakes a round from each client, and ten dropouts cost 60.
  That fails `TestOverloadedServersAreNotBuriedInHandshakes` and `TestAClientThatDoesNotReadIsSentLittle`, and would feed a collapse.
- **Making no header for N + 1 without N's receipt or record, and asking three servers only once that record is late.** The marked test and both budgets then passed.
  But liars who hide records could turn one missed round into more. `TestCensorsThatHideRecordsCostAtMostTwoRounds` failed in all eight runs where it had failed in four, with up to four rounds lost in a row.
  Three other tests failed too. That would let two liars keep any client out, to protect those who run two copies.

The client could send an empty table in N + 1 instead. But whoever withheld receipts and records from some clients would then know that none of them wrote a post of N + 1, though all were counted in its crowd.
