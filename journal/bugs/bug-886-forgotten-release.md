# "Send it again" is forgotten if the tab closes within a minute

Not mended: `forgotten-release`.

## How it showed

A model that wrote none of the code pressed "Send it again" in a visit to a long round. The page said "You may leave", and the tab was closed ten seconds later. At the next visit the post was kept again.

## Cause

`Outbox.Changes` holds only each older post's ID and Cancel. So only the snapshot, every 60 s, saves a release. `State.Unsaved` is false meanwhile, so the page does not warn.

## The fix to try

None has been tried, for lack of time. Put each slot's release in the changes, with its time and any new salt, and count it as unsaved until they are written. That is a new format, of fixed size, with a migration.
An early snapshot will not do: no write may depend on a post.

## Test

`TestTheChangesSaveARelease`, which is marked. It covers the outbox, and not the page's words.
