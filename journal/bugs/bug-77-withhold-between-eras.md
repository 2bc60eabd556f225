# `withhold` during a change of era ended the server

## How it showed

A tester of the operator's tools found it, with no fault. In one change five of six servers exited with "another server is already using" their folder. No data was lost.
The command could also say that fewer than five servers had a round, when all seven did.

## Cause

A server unlocks its folder for a moment between two eras. `withhold` then took the server for stopped, and locked the folder to erase the post itself.
And until a new era had rounds, the status gave 0 as the first round that five might lack.

## Fix

Between eras a server waits for its folder, and `status` says so. A server that is started on a locked folder still refuses, and now names the command as a possible cause.
The status goes by the era's first round.

## Cost

None.

## Test

`TestAChangeOfEraOutlastsALockedOrFullFolder`.
