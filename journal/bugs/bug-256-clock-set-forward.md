# Setting the servers' clocks forward published a thin round

## How it showed

A tester of the core found it, with real servers, 120 clients and a period of 20 s. All seven clocks were set 60 s forward while clients uploaded.
That round was published with 92. The next aborted as too few, with none.

## Cause

A server vouched for a round without checking that its time had really passed. The clients still went by the old time.

## Fix

A server notes the deadline by its monotonic clock. It does not vouch if setting its clock has brought the deadline forward by more than a long break.

## Cost

Setting three clocks forward by over a quarter of a period aborts the two open rounds as stalled. A server that does so alone counts as faulty for those rounds.

## Test

`TestARoundThatAStepOfTheClocksCutsShortIsNotOpened`, in the simulation. Before the fix it published rounds with 18 and 26 of 28 clients.
