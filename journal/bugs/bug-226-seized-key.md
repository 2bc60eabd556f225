# A seized key can prove who sent a voided post again

This was the known issue `seized-key`. [A salt](bug-337-salt.md) has since mended it. This file is from before that.

## How it showed

A checker of the promises suspected it, by reading. A test shows it with a short ID. The whole search, of about 2⁶⁴ hashes, was not run.

Two liars read a post in a round that is then voided. Its owner sends it again, against the page's warning. The attacker later seizes the client's key.

## Cause

A post's nonce is a hash of the key, the post's ID and the round. The ID has 64 bits, and a nonce has 56. So any key has IDs that explain one nonce, and one nonce proves nothing.
Only the sender's key has an ID that explains two.

## What was considered

- **A longer ID.** It changes the outbox's file, the file of changes and the public `PostID`. Posts that wait through the upgrade would keep their short IDs.
- **A new ID, or a random nonce, when the owner sends a post again.** Two copies of a folder would then give that post different nonces. Equal nonces are how one copy sees that the other has published it, so the post could come out twice.
- **One nonce for all rounds.** Copies that run an older program would disagree in the same way.

The longer ID is the sound fix. It is a change of formats that needs its own review.

## Cost

Nothing was changed for this bug.

## Test

`TestASeizedKeyDoesNotProveWhoSentAVoidedPostAgain` is marked.
