# After Lock, Cancel and Stay, every Cancel was ignored

Found by a model that wrote none of the code.

## How it showed

The page said "Connecting…" and "Waiting" for good.

## Cause

Locking stopped the client and relied on a reload, which the owner could refuse. The view took a Cancel for a stopped client, and dropped the error.

## Fix

The page is put away before its client stops, and the worker is replaced with no reload. So a lock, a pause or a new key also keeps the guards that the owner chose. A locked page forgets its texts. A stopped client refuses a Cancel.

## Cost

If the newsroom has rewritten its site since the tab opened, the old page meets the new program until a reload.

## Test

`TestAStoppedClientRefusesACancel` and `TestAClientRunsOnlyBehindItsPage/a_lock`.
