# A withholding that failed ended a start, and `status` was silent

Models that wrote none of the code found both on the real programs, with a full disk and with a folder that could not be written.

**Cause.** The keeper's failure went only to the log. At a start, or in a new era, it ended the server.

**Fix.** `status` says that the posts may still be served, and why. A starting server stands by, serves no round, and tries again.

**Cost.** None. A mirror still exits with that error.

**Test.** `TestAWithholdingThatFailsIsReportedAndEndsNoStart`. Folders stand in for the full disk.
