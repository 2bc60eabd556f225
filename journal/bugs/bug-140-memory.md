# A server outgrew the 8 GB that the guide asks for

## How it showed

In the review of b1f8cdc, a server with the widest table and a burst of over 20,000 posts peaked at 8.4 GB.
`BenchmarkWorstRound` models one server with 50,000 clients who all post. It peaked at 11.6 GB, of which 5.3 GB were in use.

## Cause

The table's width, and not the posts. A header of the widest table has 17 KB, so a round of 50,000 takes 1.1 GB, and a server can hold four rounds.
The garbage collector then let the heap grow to two and a half times what was in use.

## Fix

The collector's percentage falls as the heap nears 5 GB, down to 20%. The same benchmark now peaks at 6.9 GB.

A memory limit for the runtime would have been shorter. But a server that needs more than the limit would then spend half of its CPU on collecting.

## Cost

More collections above 2 GB in use. The benchmark's steps took 8 to 26% more CPU, in one run each on a busy machine. With whole tables the percentage falls from 40 to 20 above 4 GB.

The benchmark has no network and no log, and a gigabyte stands for those. No real server was run at this size.
It leaves out full queues to slow peers, which add about 0.6 GB by calculation. It also leaves out a restart, which briefly holds a round's file twice.

## Test

`TestGarbageKeepsTheHeapWithinItsTarget` fails without the fix.
