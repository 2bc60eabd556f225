# A plain restart lost a lock, and two liars then forked the log

## How it showed

The review of b1f8cdc found it.

An honest server got five prevotes, the block and then the proposal, while it waited for statements. It locked and precommitted.
After a restart with a sound disk it had no lock, and voted for another block. Two honest servers then held different blocks at height 2.

## Cause

The lock was never saved. It was a side effect of replaying CometBFT's write-ahead log, and the replay could take another path than the live engine had.
The event that ends the wait for statements is not in that log. And after a start from a snapshot, the replay did not wait at all.

## Fix

We first closed those two ways, and rebuilt the lock from the server's own precommit as a backstop. That still needed CometBFT's log, which had [faults of its own](bug-03-long-height.md).

So now nothing is replayed, and those first changes are gone again. The signer saves each vote, and the locked block, before the engine gets the signature.
A new engine is set to the saved step and lock before it starts (`resume.go`). The signer also refuses a prevote against the saved lock, whatever the engine believes.
The rules are in [the protocol](../../docs/implementation/log.md#the-logs-files).

## Cost

See [bug 3](bug-03-long-height.md#cost).

## Test

- `TestARestartCannotForkTheLog` plays the fork with five real engines, in both ways. It failed before the fix.
- `TestAReplayKeepsEveryLock` plays 100 random schedules, in about 100 s. It starts copies of each locked server from prefixes of its file, both whole and with a quarter of the
  peers' votes dropped. Then all five restart together, and must decide a block without the liars. It does not run under the race detector.
- `TestFiveDecideWhicheverRestart` ends 20 more schedules differently. Any of the five restart, at any moment, while the others keep their memory. They must then decide two blocks.
- `TestTheSignerDoesNotRelyOnTheEngine` gives the signer an engine that has forgotten everything.
