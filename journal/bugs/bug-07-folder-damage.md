# Damage to a client's folder went unnoticed

## How it showed

The review of b1f8cdc found it.

A disk damaged the first bytes of `changes`, or filled it with zeros. The client started without a word. A post that was reported as queued was gone, and one that was reported as cancelled was published.
In a browser, any damage to the outbox passed for an empty outbox.

## Cause

`changes` begins with the tag of the outbox that it belongs to. A wrong tag was taken for changes to an older outbox, which are rightly ignored.
In a browser, a file with no intact slot was reported as missing.

## Fix

`changes` now ends with a hash of itself, which needs no outbox.

In a browser, a file with no intact slot is damaged, unless the slots look like a first write that was torn. That write fills slot 1 before it touches slot 0, so the two can be told apart.
The page says that the waiting posts are damaged, and has a button to go on without them. For a damaged key it says how to start again.

## Cost

`changes` grows by 32 bytes, and still fits one block. An older file is read without the hash, until the first save replaces it, within seconds. An older program takes the new file for damaged.

A file that is deleted, or whose slots are both emptied, still counts as missing. Deleting is how an owner goes on after damage.

## Test

`TestDamageToTheChangesIsAlwaysNamed` and `TestDamageToABrowsersOutboxIsNamed` failed before the fix. `TestEveryKindOfDamageToTheLiveSlotIsNamed` has more kinds of damage.
`TestInBrowsers/a_damaged_queue` damages the files in Chromium, and presses the button.
