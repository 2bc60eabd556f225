# A damaged disk, or only a power cut?

Every file in `data/` was read up to its first bad record, and the rest was fetched from peers. That is right for the torn end of a write,
but it treated a failing disk in the same way, and told nobody. An operator needs to hear of the second and never of the first: a warning
after each power cut would teach them to ignore it. No format was changed.

## What tells them apart

Each rule comes from the order in which things are synced.

| | a crash can leave | so this is damage |
| --- | --- | --- |
| log segment | a bad last block | a bad snapshot, which is written whole; a bad block with a sound one after it |
| write-ahead log | a bad last record | a bad record with a sound one after it |
| archive | stray bytes in `rounds`; a bad last entry | a sound entry whose round is bad; any earlier bad entry |
| spool | a bad last append | a bad record with a sound one after it |

Checksums miss a file that is cut short or deleted, and a sealing key has none: with one bit changed it is another valid key. Adding
a checksum would have caught only that one case. But the server has already said elsewhere what it had. The write-ahead log ends a height only when
the block before is durable, and the ledger has each server's public keys and its count of published rounds. A start now holds the files
against those.

## One bit cost a whole spool

The spool's comment said that whatever follows the last sound record "was never confirmed". After damage that is false: one bad bit in the
first record dropped every seed that the server had confirmed in that round, and the next append overwrote them. On two servers
repair hides this. We put a bad record before the sound one on all seven, which is beyond the promise, and the round of a saved post did not
come out, although its seeds were on every disk. Now only the bad record is lost.

The usual way to find the next record, a search for a length and checksum that agree, was not built. A client chooses its seeds, so
it could hide a record in them. All the records of one spool have one size, so `spool.Open` looks only where a record must begin.
(Records may now have any length, and [the search is salted](merging.md#three-file-formats).)

## What is left

- Damage to a file's last record may look like a tear, and is then mended in silence.
- A disk that writes the pages of one unsynced append out of order can leave a sound record after a bad one. That gets a warning it does not deserve.
- The write-ahead log is still read only as far as its first bad record, so a server may forget its votes on the current block. It is
  then one of the two faulty for that block, as after an old disk. Reading on would mean searching bytes that peers chose.
- Only the archive's newest rounds are read at a start, and only the newest segment's blocks.
