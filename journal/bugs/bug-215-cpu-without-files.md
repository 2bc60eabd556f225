# A process with no files left misread its CPU time

Found in a trace of the drill `starved`, during work on [bug 26](bug-26-collapse.md).

## How it showed

The drill reported that its clients had used -2.22 times their steady CPU. Their process had samples such as -406 s, followed by 411 s.
If such a pair lay across the start of the clients' limit, the drill would fail for being over that limit. We did not see that happen.

## Cause

`cputime.Seconds` read a file in `/proc`, and returned zero if it could not open it. The clients' process runs out of files when the servers are overloaded.
A server's figure for the audit's CPU time came from the same function.

## Fix

It asks the kernel with `getrusage`, which needs no file.

## Cost

None.

## Test

`TestTheTimeIsKnownWithNoFilesLeft`.
