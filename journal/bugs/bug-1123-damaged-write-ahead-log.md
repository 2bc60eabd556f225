# A flipped bit in the desk's write-ahead log hid posts

**Found by** a model that tested [bug 880](bug-880-desk-index-flip.md)'s fix. A search lost all nine of its posts, with status 200, also after a restart.

**Cause.** Pages get their checksums only as they reach the main file. The newest were read from the log unchecked, and a damaged one was then given a right checksum.
After a crash, SQLite also takes damage for the log's end. It then lays the log's older pages over newer ones in the main file.

**Fix.** Every read of the log checks the sum that SQLite wrote for that frame. A search that meets a bad frame fails, and nothing copies it. A start that meets one makes the index again.
We could not add a sum of our own, since SQLite has made the frame's by the time it writes the page.

**Cost.** Three small reads and one sum for each page read from the log. A write now stays in memory until it commits, or else its sums would be made only then.
`BenchmarkWeekSpeed` with 200 rounds ran three times each, alternately, on an idle machine. It indexed 16,200 to 17,900 posts a second before, and 15,400 to 18,900 after.
The slowest 1% of searches took 4.1 to 4.4 ms, and then 4.2 to 4.9. Peak memory was about 260 MB in both.
A desk that is killed in the middle of writing a frame makes its index again. The format is unchanged.

**Tests.** `TestADamagedTermInTheWriteAheadLogIsNoticed`, `TestADamagedPageOfTheLogNeverReachesTheMainFile` and `TestADamagedLogIsNotReplayedInPartAfterACrash` each failed without the fix.
