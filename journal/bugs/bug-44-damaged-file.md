# One damaged file kept a server down, and a damaged old round was never fetched again

## How it showed

The review of b1f8cdc found it. Each of these stopped a server that had six sound peers, until its operator deleted data:

- a flipped bit in `data/owner`, or in an old round with a withheld post;
- a bad sector in a sealing key;
- the deletion of `data/keys` while the server ran.

A damaged old round gave HTTP 500 for good. One bad index entry also broke the front page, the feed and the search.

## Cause

Only wrong bytes counted as damage, but a disk reports most decay as an error. And the archive had no way to replace an old round.

## Fix

`durable.Lost` says which errors mean damage. Others, such as too many open files, destroy nothing.

- **An old round.** A read that meets damage makes the round wanted, as a missing text does. A peer's copy must have five signatures, and must fit the index entry and the next round where those are readable.
  It goes into the round's separate file, which then stands in for the index entry too. So nothing has to be written to a bad sector. Mirrors do the same. The log says when damage is met, and when it is mended.
- **A withheld post in a damaged round.** What is left of the round is overwritten, and the server starts. Without an index entry, that is all between the sound entries on either side.
- **The newest rounds.** A start forgets up to 256 that the disk cannot read. More look like a disk that has gone away, so the start fails and forgets nothing.
- **A sealing key.** An unreadable one counts as lost. Its file stays until its usual time, in case it can be read at the next start.
- **A round's records.** The blocks around a bad one are kept, and the rest is fetched as after any corruption.
- **`data/owner`** has its line twice. A file that still names this server, or names nobody, is written again.

## Cost

`data/owner` has a new form, which b1f8cdc refuses. The old form is taken over.
The first reader of a damaged round still gets HTTP 500, because nothing scans the archive. The round is back within a few seconds.
The files beside `data/`, such as `server.key` and `withheld.toml`, have no copy at any peer. They still need the operator's backup.

## Test

- `TestAServerStartsWithOneDamagedFile`, `TestARunningServerOutlivesTheDeletionOfItsKeysFolder` and `TestADamagedOldRoundIsFetchedAgain` failed before.
- `TestDamagedArchiveIsReported` now wants the round mended, where it followed advice to delete the archive.
- [damage_test.go](../../internal/archive/damage_test.go) has bad sectors, false copies and withholding.
- `TestNoFlippedBitChangesAFoldersOwner`, `TestAnUnreadableKeyStaysUntilItsTime` and `TestAnUnreadableSpoolCountsAsCorrupt` have the small files.
