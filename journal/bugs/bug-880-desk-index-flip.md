# Bug 880: a flipped bit in the desk's index hid a post (partly open)

**Found by** a model that wrote none of the code. It flipped one bit of a text in `index.db`. The post left every search, feed and export, with status 200 and nothing in the log.

**Cause.** A search looks up each text by its hash, to fold its repeats. The altered text's hash led to no line, and the search took that for a repeat.

**Fix.** A hash must lead to the same line or a later one. Otherwise the search fails, and the desk logs the error and asks for `--reindex`.

**Cost.** Each search that meets the damaged text fails until then. The desk does not rebuild the index by itself.

**Still open** (`desk-damaged-terms`). Only texts have a hash. A flipped bit in FTS5's terms hides a post in silence.
The fix to try is a checksum on each page of the file, and a rebuild from the archive when one fails. It has not been tried.

**Tests.** `TestADamagedTextInTheIndexIsNoticed`, and the marked `TestADamagedTermInTheIndexIsNoticed`.
