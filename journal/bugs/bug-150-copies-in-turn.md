# Two copies of a folder published a post in two rounds in a row

## How it showed

A reviewer of [bug 6](bug-06-old-folder.md)'s fix found it, and it was marked `two-copies`. One copy publishes a post in round N.
The other is cut off, makes its header for N + 1 without the record of N, and chooses the same post.

A second case was found by reading, while the first was mended. One copy is admitted to N at the last moment. The other starts just then, and hears of no admission.
It has no header in N, so it did not look at N's digests. In a test the post came out in rounds 4 and 7.

## Cause

A client needs only the record of N − 1 to take part in N + 1. Nothing made it account for round N.

## Fix

Each header names the last header that its folder made. A server does not hold two headers of one client for rounds in a row, unless the later names the earlier.
Five must hold each, so an honest server would have to hold both. [The protocol](../../docs/protocol/client.md#an-old-or-copied-folder) has the rules.

The first idea was to name the last *admission*, and have the ledger refuse any other. That would let two liars lock a client out, since they can hide from it whether it was admitted.
A folder always knows what it *made*, and nobody else can sign for it. So a single folder is never refused, whatever servers do.

The check is in the servers, and not in the ledger. The ledger sees only a header's hash, and may admit to N + 1 before it admits to N.

The name takes four of the salt's 16 bytes. So headers keep their size, and those on disk at an upgrade still load. It is the same with a post and without.

For the second case, a client fetches a round's digests if it has a Status from before that round was out. If it has settled a round without them, no such Status counts any more.

None of bug 6's other rules could go. They cover the rounds before N, and tell the owner.

## Cost

- The salt has 96 fresh bits, where it had 128. It only has to differ between two copies of one client's memory.
- The outbox has four more bytes.
- A copy that lost round N also loses N + 1. It then hears of the other copy, and keeps its posts.
- A client that starts just before a round is published fetches that round's digests.
- A folder that does not know its last header can lose a round: see [bug 195](bug-195-unnamed-header.md).

## What stays open

Two liars beside an absent server can get both headers admitted. That is [bug 197](bug-197-copies-beside-absent.md).

## Test

`TestACopyThatLacksTheRecordPublishesNothingTwice` was the marked test. `TestARestartedCopyThatLacksTheRecordPublishesNothingTwice` needs the name on disk.
`TestACopyThatStartsAsTheOtherIsAdmittedPublishesNothingTwice` has the second case. Their servers are fakes, which follow the new rule.
`TestTrapTwoCopiesOfAFolderAreNotHeldInTurn` has the real server, with the headers in either order. The simulation's clients name their headers too, beside liars and crashes.

In `TestACopyFindsThePostThatTheOtherChose` the second post is now kept, and the test sends it again.
