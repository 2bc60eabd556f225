# After a power cut with one server silent, the others are two periods late

A limit. No rule can mend it without allowing a second history. Since [bug 300](bug-300-start-by-timer.md) the wait ends only with the missing server, or the operators' word.

## How it showed

An independent check of the promises found it.

A check of the promises after [bug 2](bug-02-second-history.md)'s fix restarted all seven, with one silent. The others waited four periods. The promise is a round within two.

## Cause

Servers that have all just started wait for the missing ones, who may hold the true log.

## What was tried

The idea was that six servers need not wait, if their marks agree with their disks. Take two stories.

1. All seven lose power. Server 1 never comes back.
2. All seven lose power. Servers 1 to 5 come back and publish a round. They stop, and the whole machines of 2 to 5 go back to copies from the first stop. Servers 2 to 7 start, and server 1 follows three periods later.

For those three periods, servers 2 to 7 hold the same bytes in both stories, marks included. They also receive the same messages. Their clocks do not help, since a power cut can be of any length.
The promise makes them co-sign a round within two periods in the first story. So they would in the second, and that is a second bulletin. With the present wait, server 1 is in time and there is none.

A mark proves that `data/` is as new as the home. It cannot prove that the home is new.

## The choice

Six servers with sound marks do prove more than five: it takes four old machines to deceive them, where three deceive five. And a wait of any length fails if the seventh stays away for longer.
So a short wait for six would be a fair trade for some. But the wait costs only time, and a second bulletin ends the federation. We kept the wait.

## Cost

Nothing was changed. The wait is a cost of [bug 2's fix](bug-02-second-history.md#cost).

## Test

`TestSixSoundServersGoOnWithinTwoPeriodsOfAPowerCut` is the first story, and is marked `late-after-power-cut`.
`TestSixWithSoundMarksWaitForTheServerThatHasTheTrueLog` is the second. It checks that none of the six knows of a loss, and that the wait saves the log.
