# Small errors of a client's clock were not corrected

## How it showed

The review of b1f8cdc suspected it, by reading. In a test, three steps of 3 s left the clock wrong by 9 s. The client's cut-off was wrong by as much, and the threat model allowed 1 s.

## Cause

A client takes samples of the time only on new connections. Only a single step of over a seventh of a period made it look again.

## Fix

The client adds up the steps of its clock against its monotonic clock. Once they pass the tolerance, it samples the servers again. It keeps its entry.

## A clock that runs fast

When both clocks run fast, the client had no sign of it until it next connected. A slow clock shows once a record seems to come from the future: see [bug 36](bug-36-paused-clock.md).

The client now samples three servers every 55 to 75 minutes. One of them is honest. If its time differs, the client asks them all, as after any dispute.

- The entry alone would not do, because a liar could hide the drift.
- Late records would not do as a sign. Load makes them late too, and the whole crowd would then dial busy servers at once.
- No server learns a new address. A client already asks all seven for moves, once in 1,000 rounds.

The error is now at most the tolerance, plus what the clock gains in 75 minutes. At 100 parts in a million that is 0.45 s.

## Cost

One connection to each other server after a step. Three handshakes an hour for the check: with 50,000 clients, under six a second at each server. Neither depends on any post.

## Test

`TestSmallStepsOfTheClockAreCorrected` and `TestAClockThatRunsFastIsCorrected` failed before the fixes. `TestARightClockIsCheckedSeldom` counts the handshakes.
