# A flipped bit in the desk's index hid a post

**Found by** a model that wrote none of the code. It flipped one bit of a text in `index.db`. The post left every search, feed and export, with status 200 and nothing in the log. So it did with a bit of FTS5's terms.

**Cause.** SQLite has no checksums. An altered term is another word. An altered text's hash led to no line, and the search took that for a repeat.

**Fix.** The first fix checked each text's hash, which left the terms. Now each page ends in a CRC-32C, which is checked at every read. A search that meets a bad page fails, and the desk logs the error and asks for `--reindex`.

The driver's own way to add a layer of files has no shared write-ahead log, and no locks between processes, which `withhold` needs. So we wrap SQLite's layer, with package `unsafe`. That rests on how the driver stores functions. If that changes, no index opens, and every test of the desk fails.

**Cost.** Four bytes a page, and one checksum for each read or write, which we did not time. The index has a new format, so each desk makes it again once. A damaged index is not rebuilt unasked. The write-ahead log is [checked too](bug-1123-damaged-write-ahead-log.md).

**Tests.** `TestADamagedTermInTheIndexIsNoticed` failed before the fix. `TestNoDamagedPageHidesAPost` damages each page in turn.
