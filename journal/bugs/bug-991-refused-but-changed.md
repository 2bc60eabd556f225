# "nothing has been changed" was false

A model that wrote none of the code found it. Started on a home of b1f8cdc, the new program refused it, but had rewritten `data/owner`. The old program then refused the folder too, and advised moving it aside.

**Cause.** One function both checked and mended that file, before the checks that can refuse a folder.

**Fix.** The check still comes first, so that no other server's log is erased. The file is written last. That costs nothing.

**Test.** `TestARefusedFolderKeepsItsOwnerFile`.
