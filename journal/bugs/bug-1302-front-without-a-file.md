# A failed `front add` left a front listed, with no file

**Found by** a model that wrote none of the code, with the real program. Failing each of the command's calls in turn repeated it.

**Cause.** After any error the command deleted the front's file, though a sync can fail after the list is replaced. A front that is listed and never links counts against its server.

**Fix.** It deletes the file only if the list is known to lack its key, and otherwise says what to check. That costs nothing.

**Test.** `TestNoFailedCallListsAFrontThatHasNoFile` failed before the fix.
