# A rebuilt server waited eight periods for a peer with a full disk

## How it showed

A tester of the core found it. Server 7 was down, and server 6 had a full disk. Server 5 came back with an empty `data/`, and was the needed fifth.
At a period of 10 s the next round came after 81 s. With server 6 killed instead, it came after 13.5 s.

## Cause

A lost server lets five sound peers decide without it: see [bug 4](bug-04-lost-votes.md). A report had no way to say "I cannot write", so server 6 counted as one of the five.

## Fix

A report has a flag for that, and such a peer is not one of the five. The flag changes nothing else. The peer's height still raises the tip, and a lost peer still says that it is lost.

Why that is safe:

- The flag touches only rule 4 of "Coming back", which is a wait with an end. The rules that prevent a second history are as they were.
- An honest server that cannot write signs nothing, so for this rule it is like one that is down. If it recovers just after the lost server has stepped in, that is like a restart just then.
- The wait is skipped only if at most four of the reporting peers can write and come before this one. Liars could already leave that count, by silence.
  The flag lets them do so and still be heard for rules 2 and 3. That gains them only time: by reporting well and not voting, they got the same signature after eight periods.

## Cost

The first byte of a report has a new bit, in the protocol `lanternwall/4`.

## Test

`TestALostServerDoesNotWaitForAFailingDisk`, and three cases of `TestWhenAStartingServerMaySign`.
