# A linked copy of the archive could stop a server

Found by a model that wrote none of the code, while it tried to break the fix of linked copies.

**How it showed.** The archive had a copy made with `cp -al`, and a post was added to `withheld.toml` by hand. `status` said that all was well. At the next era the server exited, and would not start.

**Cause.** That fix made erasing fail for a linked file, and a failure to apply the list refuses a start.

**Fix.** The text is not served either way, so the start goes on. `status` and the log say that it is still on the disk, and it is erased once the link is gone.

**Cost.** None.

**Test.** `TestALinkedCopyOfTheArchiveRefusesNoStart`.
