# Small errors of a client's clock were not corrected

## How it showed

The review of b1f8cdc suspected it, by reading. In a test, three steps of 3 s left the clock wrong by 9 s. The client's cut-off was wrong by as much, and the threat model allowed 1 s.

## Cause

A client takes samples of the time only on new connections. Only a single step of over a seventh of a period made it look again.

## Fix

The client adds up the steps of its clock against its monotonic clock. Once they pass the tolerance, it samples the servers again. It keeps its entry.

## What stays open

When both clocks run fast, the client has no sign of it until it next connects. A slow clock shows once a record seems to come from the future: see [bug 36](bug-36-paused-clock.md).

Two fixes were considered, and neither was built. A client could sample again when records seem late. But load makes them late too, and the whole crowd would then dial busy servers at once.
Or it could sample every hour or two. That shows each client's address to all seven servers again and again, so it needs a hostile review.

## Cost

One connection to each other server after such a step. It does not depend on any post.

## Test

`TestSmallStepsOfTheClockAreCorrected` failed before the fix. `TestAClockThatRunsFastIsCorrected` shows the open case, and is marked `clock-drift`.
