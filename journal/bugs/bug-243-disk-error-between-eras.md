# A passing disk error at a change of era ended the server

## How it showed

A tester of the operator's tools found it, on the real programs. One server's syncs failed with EIO for some seconds, while a change of rules took effect. It exited.
So it did with EROFS, and with read errors. At any other time it recovers by itself.

## Cause

[Bug 185](bug-185-no-files-between-eras.md) tried again only after a shortage.

## Fix

The server also tries again if the disk reports an error, or is read-only. That includes an archive that it cannot read. Its log names the file, where the error has one.

## Cost

A disk that fails for good at a change of era no longer ends the process. The server logs the cause once a second, with its ports shut.

## Test

`TestANewEraWaitsForADiskThatFails` failed before the fix. It tests only which errors are tried again, and `TestAChangeOfEraOutlastsAShortageOfFiles` tests the trying. In the tester's run the server now recovers.
