# `post` waited for ever on a removed client

**Found by** a model that wrote none of the code, with the real program.

**Cause.** The command printed each trouble and waited for it to pass. Removal and exclusion never do.

**Fix.** It then fails, and says to erase the post and join again. It still waits for a post that has left, or is being saved or cancelled. The post stays in the queue. That costs nothing.

**Test.** `TestPostDoesNotWaitForAClientThatIsOutForGood` failed before the fix.
