# `join` and `newsroom cancel` failed at a change of era

## How it showed

A reviewer suspected it, by reading. Seven real servers then changed their minimum crowd, while ten clients a second joined. Six of 102 failed, with "too few servers" or "no server can be reached".
Nothing was lost, and the same command worked afterwards.

## Cause

At a change of era every server hangs up, and closes its ports for a moment. Each command asked only once.

## Fix

If too few servers answer, the command asks again after 1 s, and once more after 2 s. It does not if it has already waited for long.
In three such runs, all 218 clients joined. A tester then ran 88 joins, 55 lists and 43 cancellations through three changes of era, and none failed.

The first fix dialled a server again if it had hung up. One client of 76 still failed, so that fix was dropped.

## Cost

Without a network, these commands take 3 s longer to say so. They still fail if the servers' ports stay closed for longer than that.

## Test

`TestJoinOutlastsServersThatHangUp` and `TestANewsroomsRequestOutlastsServersThatHangUp` failed before the fix.
