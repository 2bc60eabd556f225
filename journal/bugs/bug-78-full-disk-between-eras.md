# A disk that was full during a change of era left its operator unable to vote

## How it showed

A tester of the operator's tools found it, on a really full disk.

1. `status` said that the server "needs no help", while it waited for room.
2. Once there was room, `federation.toml` stayed in the old era for good. Every vote then failed with HTTP 403.

Reading the code showed a third case: if the disk was full while the new era's file was written, the server exited.

## Cause

The server tried only once to write `federation.toml`. It also keeps the era in `data/era.toml`, but the commands did not read that. The sentence of a waiting server was fixed.

## Fix

The server keeps trying to write the file. Votes use the later of the two eras, so they also work in a home that is read-only.
A server that cannot prepare its folder for lack of room waits for it. While it waits, `status` gives the disk's error.

## Cost

None.

## Test

`TestAChangeOfEraOutlastsALockedOrFullFolder`.
