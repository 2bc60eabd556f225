# Two clients ran in one folder, and a queued post vanished

## How it showed

A model that wrote none of the code found it. A source deleted the file `lock`, and started a second client. The first wrote its outbox over the second's.

## Cause

A client took its folder to be its own for as long as it ran. It would also confirm a post in `changes` whose outbox or identity had gone.

## Fix

Each write checks the lock, the identity and the outbox, before and after. The two files are compared by content, since a backup may be copied over them in place.

## Cost

Each write reads 18 KB twice. A client whose outbox is deleted while it runs takes no part until it is restarted.

## Test

`TestNothingIsSavedIntoAFolderThatHasChangedHands`.
