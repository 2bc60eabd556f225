# `status --home` reported on another folder's server

A model that wrote none of the code found it on the real programs. An operator made a new home with the same ports, while the old server ran. `status` for the new home said "All is well", and the guide then has the old one destroyed.

## Cause

The command read only the port from the folder.

## Fix

The status has the device and inode of the server's home, and `status` and `withhold` compare them with the folder's.
Comparing keys would not tell a home from its copy. Comparing paths would fail for a server in a container.

## Cost

Where the command and the server see the folder through different file systems, use `--address`. A server of the last release does not say, so it gets advice in place of "All is well".

## Test

`TestStatusSaysWhatItHasNotChecked`.
