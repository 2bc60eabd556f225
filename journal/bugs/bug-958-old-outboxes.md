# Old outboxes opened after a new passphrase

## How it showed

The threat model had it as a limit, and a reviewer listed it as a bug. A test showed both directions: the new identity opened an old outbox, and the unlocked identity, which flash memory may keep, opened every later one. A browser always has such an identity.

## Cause

The outbox's key came from the member's key alone.

## Fix

A change of passphrase draws a secret for that key. Two files cannot change at once, so the identity holds both secrets until the outbox has been written. The new secret is never on disk under the old passphrase.

An old identity that survives beside the outboxes of its own time still opens them. No program can erase what the disk keeps.

## Cost

A change takes three writes, and one more run of Argon2. The identity is version 2. A copy of `identity` from before the change does not open the waiting posts.

## Test

`TestNoOutboxOpensAcrossAChangeOfPassphrase`, which also cuts the change short after each write.
