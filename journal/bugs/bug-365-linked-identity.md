# Locking a folder left the key at a link's target

With `identity` a symbolic link, `lock` said "locked". It had renamed a new file over the link, and the unlocked key stayed at the target.
A link to an `outbox` on a disk that was not mounted also counted as a deleted outbox, so the client began an empty one.

Refusing links would have stopped folders that work today. So a `client.Dir` follows them: it replaces and overwrites the file where it is. A link that leads nowhere is an error, and not a missing file.
That costs one more system call for each read and write. A folder that was locked before may still have its key at the old target: the changelog says to erase it.

The test is `TestALinkedFileIsReplacedWhereItIs`.
