# A flipped bit in the desk's write-ahead log hides posts (open)

**Found by** a model that tested [bug 880](bug-880-desk-index-flip.md)'s fix. A search lost all nine of its posts, with status 200, also after a restart.

**Cause.** Pages get their checksums only as they reach the main file. The newest are read from the log unchecked, and a damaged one is then given a right checksum.

**To try.** A sum cannot be added as a page enters the log, since SQLite has by then made the frame's own. Check those at each read, or keep the sums in memory. No fix has been tried.

**Test.** `TestADamagedTermInTheWriteAheadLogIsNoticed`, marked `desk-damaged-log`.
