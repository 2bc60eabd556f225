# A server went on writing to deleted files

A model that wrote none of the code found it on the real programs. An operator moved `data/archive` to another volume while the server ran, and left a link.
The server wrote every later round to the deleted files, and said "All is well". After a restart a last copy was on no disk.

## Cause

The archive's two files and the folder's lock were opened once. Nothing checked that their names still led to them.

## Fix

`durable.StillAt` compares an open file with its path. The archive checks its files before and after it appends, and the data folder checks its lock before and after each change.
A server, a mirror and a desk also look four times a second, and end with an error that names the file.

Opening the new files in their place was rejected. They may be an older or an unfinished copy, and only a start checks for that.

## Cost

Four `stat` calls for each synced change, and eight for each round. The server is down until it is started again.
Rounds that came between the copying and the deleting are only in the deleted files, and must be fetched from peers.

## Test

`TestNothingIsConfirmedIntoFilesThatAreGone`, `TestAFileThatGoesDuringAWriteConfirmsNothing`, `TestNoWriteIsConfirmedOnceTheLockIsGone`,
`TestAServerWhoseFilesAreMovedStopsAndSaysSo` and `TestAMirrorWhoseFilesAreGoneStopsAndSaysSo`.
