# A retired server kept its keys, and said that it had overwritten them

## How it showed

The review of b1f8cdc found it.

All four private keys stayed in a retired server's memory, and the guide says to leave it running for months.
If `server.key` was a symbolic link, or could not be written, the key stayed on disk too. If it was read-only, its blocks were not overwritten. The status still said "overwritten its keys".

## Cause

Retiring changed only the file's name in the home folder, and the status did not depend on the result.

## Fix

The server follows the link, makes the file writable, and overwrites it. It then replaces its own process with a new one, under the same process ID.
Clearing the keys in place would not do: parsing, signing and TLS leave copies that nothing can reach.

Only a process that never had the keys says "overwritten". If the restart fails, as it does on Windows, the status asks for one. If anything cannot be erased, the status names the error.

## Cost

A retiring server's ports are closed a moment longer. As before, overwriting does not reach snapshots, copy-on-write file systems or the spare blocks of flash memory.
An error of the disk during the overwriting itself still goes unnoticed. The restart was not tried under systemd.

## Test

`TestARetiredServerHoldsNoKeyInMemory` and `TestARetiredServerHoldsNoKeyInFreedMemory` search a real process. `TestRetiredStatusIsTrue` has the three kinds of file.
The script `replace.txtar` retires a server that has signed rounds, and requires the status that only a new process gives.
