# A bad sector in a running client's outbox lost its posts

**Found by** a model that wrote none of the code, with the real programs. Reads of the outbox gave EIO. The client wrote nothing more, and its stop dropped the only sound copy of a post.

**Cause.** The check before each write mended a file that had wrong bytes, but gave up on one that could not be read.

**Fix.** An outbox or an identity whose bytes are lost is written again too, if it is still the same file. That costs nothing.

**Test.** `TestAFileWithABadSectorIsWrittenAgain` failed before the fix.
