# `withhold` in a copy of a home reported success

A model that wrote none of the code found it by reading.

**Cause.** The command took the real server for a stopped one.

**Fix.** It still erases the copy's text. It then fails if a server from another folder has the home's port. So does `--undo`.

**Cost.** Erasing a post from a backup on the server's machine ends with that error. A copy of a mirror's folder cannot be told from a stopped mirror.

**Test.** `TestWithholdInACopyOfAHomeReportsNoSuccess`.
