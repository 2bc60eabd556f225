# An earlier era's copy of `data/` kept a server from starting

## How it showed

A tester of the servers found it, with real programs. After a change of era, a copy of `data/` from the first era was unpacked over the present one.
The server exited, and said that its log belonged to another federation.

## Cause

The first era has no `era.toml`, so the present one stayed, and the folder seemed to be of this era. The log then met a segment of the era before.

## Fix

A segment of an earlier era of this federation counts as corrupt. The server passes over it, warns its operator, counts its votes as lost, and catches up. Another federation's log is still refused.

## Cost

The old segments stay until the next snapshot. A start before then counts as a loss of votes again.

## Test

Two cases of `TestCorruptionIsReportedAndATornEndIsNot` fail without the fix. In the tester's run with seven processes, the server now catches up. Only that run shows that the server names its earlier eras to the log.
