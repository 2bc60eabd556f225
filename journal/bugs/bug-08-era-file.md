# One damaged bit in era.toml erased a server's sound keys, seeds and votes

## How it showed

The review of b1f8cdc found it.

A test flipped one bit of `data/era.toml`. At its next start the server erased its sealing keys, its rounds and its log, and said nothing.

## Cause

Any failure to load the file was taken for an earlier era. So was a file that was missing, or cut short between two eras.

## Fix

If the file does not name the present era, the server reads which era its log belongs to. It erases only an earlier era's folder. Otherwise it warns, and writes the file again.
If the log is of an era that the home folder does not know, the server refuses to start, names the file, and changes nothing.

With no log either, a corrupt file erases nothing unless an earlier era's snapshot is there. A missing file with no log still counts as the founding era.

## Cost

One more reading of the log's snapshots at each change of era. This was not measured.

## Test

`TestADamagedEraFileDoesNotEraseThePresentEra` and `TestTheLogSaysWhichEraAFolderIsIn`.
