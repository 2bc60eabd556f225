# One liar that dripped stopped `read` for good after a short outage

## How it showed

A tester of [bug 42](bug-42-slow-reader.md)'s fix found it. One server sent a byte every five seconds. `read` was started while the other six restarted.
They were back within seconds, but `read` printed nothing and never ended, even with `--follow`. A second `read` took under a second.

## Cause

That fix removed the time limit on a reply that keeps coming, because other servers overtake it. But `Round` and `Latest` asked each server only once.
So did the search for a text, unless the server was busy. A mirror's search for missing texts uses `Round` too.

## Fix

While any server's first reply is outstanding, those that failed are asked again every 15 seconds. `Round` also asks again those that lacked the round.
A server counts once, however often it answers.

The first attempt waited ten seconds. That met a mirror's own deadline, and `TestOneHangingSourceDoesNotKeepAMirrorUnsure` failed.

## Cost

One more request to a failing server every 15 seconds, during a slow call. While a liar drips and no other server can be reached, a call still waits: that looks like a slow line.

## Test

`TestALiarThatTricklesIsOvertakenAfterAnOutage` failed before the fix. `TestAServerThatIsAskedAgainCountsOnce` guards the count.
