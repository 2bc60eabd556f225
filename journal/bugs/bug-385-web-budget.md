# A full web port had no budget, and its tests had stopped measuring posts

## How it showed

[Bug 95](bug-95-web-memory.md) left 2,000 connections over the 100 MB that is allowed for 1,000. Its test stopped at the budget, so the peak was not known.

Run to the end, that test gave 93 to 101 MB in five runs. That was too good. Its server runs alone, and such a server now [holds its texts back](bug-325-restored-withholding.md). So the replies were error pages.

## Fix

The three tests of hostile texts now use a mirror, which has the same site. They first make sure that it serves a round. These are the peaks over its resident size at the start, in two runs on three cores:

| connections that read nothing | growth | budget |
| --- | --- | --- |
| 3, and 3 that ask without a pause | 15 MB | 100 MB |
| 1,000 | 77 and 78 MB | 100 MB |
| 2,000, which fills the port | 138 and 141 MB | 200 MB |

With `GOMAXPROCS=32`, one run gave 84 and 139 MB.

The budget is now 100 MB for each 1,000 connections, and the test has lost its mark. **No memory was saved.** The smallest machine in the operators' guide has 4 GB, for a peak of 0.9 GB.
A mirror's collector starts from 100%, and a server's from 150%. Both fall to about 20% in such a flood. A running server was not measured.

## Test

`TestAPortFullOfUnreadRepliesKeepsTheWebInItsBudget`. A wider budget is no fix, so growth from 100 to 200 MB is marked `web-memory` again.
