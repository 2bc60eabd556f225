# A suspended or removed member never learned what became of its post

## How it showed

A post was saved, and its client stopped before the record. Its newsroom was then suspended. The client never learned how the round had ended.
The text stayed in the folder, and Cancel said "too late". The review of b1f8cdc found it.

## Cause

Servers sent rounds older than the newest four only to members in good standing.

## Fix

Every key that the ledger knows is sent old rounds. One that is not in good standing gets one a second, over all its connections.
Such members take turns before they join the queue for old rounds, so all together hold one place in it.

The client is unchanged. It asks for its last two rounds after every start, with a post or without. A published post is then erased, and any other can be cancelled.

## Cost

- A server keeps a small limiter for each such key that has asked, until the era ends.
- Many hostile keys in bad standing can delay an honest one. Enrolled members can already do that to each other.
- A post whose round is not settled still cannot be erased. So a client must reach a server once.

## Test

`TestASuspendedMemberLearnsWhatBecameOfItsSavedPost` failed before the fix, with real servers. So did `TestAMemberInBadStandingIsSentOldRoundsSlowly`, which has every standing.
`TestAMemberInBadStandingSettlesAndErasesUnseen` cancels a post whose round failed, and compares the traffic with that of a client without one.
