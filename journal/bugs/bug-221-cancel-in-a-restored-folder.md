# A restored folder promised too much before it had reached the servers

## How it showed

[Bug 176](bug-176-cancelled-copy.md)'s fix left it, and a test showed it. A folder was restored, and started without a connection.
Its owner cancelled a post, and was told "it will never be published". The other copy may have published it long before.

## Cause

The client made that promise unless it knew that it was a copy. Only the servers can tell it so.

## Fix

The promise is made only for a post that was written since the client started. No backup from before the start can have that post.
For any other, the page and the `post` command say that it will not be published from here. They add that another copy may have published it, if the folder was restored or copied.

That stays so after the servers have answered, because they know nothing of a copy that has not run yet.

## Cost

Whoever cancels after a restart or a reload reads one more sentence. The four translations of it have had no native reader.

## Test

`TestCancellingInARestoredFolderDoesNotPromiseThatThePostStaysOut` failed before the fix.

A tester of the fix had a real client publish a post, restored its folder, and cancelled with no connection. The page and `post --cancel` both warned of the other copy.
