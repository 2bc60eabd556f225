# `status` said three things that were false

## How it showed

The review of b1f8cdc found it.

1. As an era began, a server with an empty archive said `serving`.
2. After a power cut, four servers that reached each other each said "reaches no other", and blamed the firewall.
3. A server whose catching up was blocked said `disk-failing`, and asked for room on a sound disk.

## Cause

1. The ledger has no rounds until a new era opens, and the server took that to mean that round 0 was next.
2. Only the engine's links counted, and the engine starts after four peers have reported.
3. Every error of the log was taken for the disk's.

## Fix

1. The server asks the ledger for its first round, which a new era knows from the start. So it also fetches the archive sooner.
2. While no engine runs, a peer with a fresh report counts as reached.
3. The disk's errors wrap `order.ErrDisk`. Any other error of the log gives `catching-up`, and `status` prints the error.

## Cost

A server that cannot catch up no longer raises the alert for a failing disk. It is still not `serving`.

## Test

`TestAServerWithoutTheArchiveIsNotServingAsAnEraBegins`, `TestStatusNamesThePeersThatAWaitingServerReaches` and `TestASlowCatchUpIsNotCalledADiskFailure`.
