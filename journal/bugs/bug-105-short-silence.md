# Two obstructing servers aborted a round that had everyone

## How it showed

A reviewer of the drill's checker found it, in one run of the drill *deadlock* on a busy machine. Its period is 10 s.
Two servers obstructed the log, which made no block for 5.13 s. All 400 clients had receipts, but the round aborted as stalled.

## Cause

The two liars cost the log their own two attempts. Two honest attempts at that block failed as well. Why was not established: each needs all five honest servers within about 100 ms of the round trip.

A server takes uploads until the log has been silent for 5 s. At periods up to 20 s, the same 5 s also ended its vouching. So it declined to vouch before it had turned anybody away.
At 30 s it already had a margin of 2.5 s.

## Fix

The margin is a twelfth of a period at every period. Nothing changes from 30 s up.

## What is left

Each further honest attempt that fails adds over a second. So two liars beside a network or a machine that delays honest servers can still abort a round. No post is lost by that.

**That has now been seen, and is the known issue `long-silence`.** In CI at d0ae8f9, beside other drills, the log of *deadlock* stood still for about 8 s. One round of 17 aborted as stalled, and all 800 posts came out.
Why the honest attempts failed was again not established. The record does not show a want of CPU. No further fix was tried. A wider margin would let servers vouch for a round from which they had turned clients away.

## Cost

At a short period, a server may turn clients away for a twelfth of it and still vouch.

## Test

`TestASilenceThatBarelyCountsAsAStallCostsNoRound`. The drill's failure cannot be repeated at will. *Deadlock* has the mark `long-silence` for one stalled round. A second abort, or one of another kind, still fails it.
