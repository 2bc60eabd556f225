# A restored list lifted a mirror's later withholding

A model that wrote none of the code found it by reading. A test then showed it: withhold, undo, back up the list, withhold again, and restore the list.

**Cause.** Any lifting beat the archive's notice, which has no serial. A mirror has no ledger to say which came later.

**Fix.** `archive/notices.toml` has the serials of the withholdings in force. An older lifting lifts nothing. Nor does any while that file cannot be read.

**Cost.** One more write for each change. If the file is unreadable, `--undo` must be repeated. If it is deleted, or the archive is restored too, nothing remembers the later withholding.

**Test.** `TestARestoredLiftingLiftsNoLaterWithholding`.

**What the first fix missed.** A second tester lost the list first, which set the saved serial to 0. A saved serial now never falls.
