# At a period of 5 s, two liars abort rounds

Open. No fix has been tried yet.

## How it showed

An independent check of the promises found it, with the workload *sprint*. Three runs had 3, 0 and 2 rounds that aborted as stalled, with only two faulty servers.
The review of b1f8cdc had seen it once. One run at 88cf2c3 did not show it, so it is not known whether the later fixes made it likelier.

## Cause

A server vouches for a round only if its terms were out half a period before the deadline. Obstructing liars make each block take seconds, and the round two before needs several blocks.

## What may mend it

The same short periods let censors [keep clients out](bug-30-kept-out.md). A real federation could refuse such a period.

## Test

`TestSprint`, marked `short-period`. It runs only with `LANTERNWALL_DRILLS=sprint`.
