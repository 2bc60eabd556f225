# A full web port still takes over 100 MB (open)

This is a second attempt at [bug 385](bug-385-web-budget.md), which is marked `web-memory`.

**Cause.** A profile of 2,000 connections showed 38 MB of stacks, for three goroutines each, and 21 MB of package http's buffers. Garbage adds 30%. Those that only queue already take about 80 MB.

Each figure is one run on four busy cores, in MB of growth. The second column has `GOMAXPROCS=32`.

| change | growth | with 32 | kept |
| --- | --- | --- | --- |
| None | 125 | | |
| No goroutine that only waits for the connection's end | 114 | 119 | yes |
| That, and at most 256 readers whose write has stalled for a second | 95 | 102 | no |
| Those, and each reply made on a goroutine of its own | 92 | 101 | no |
| All three, and `GOGC=10` | 79 | | no |
| Only `GODEBUG=adaptivestackstart=0` | 105 | | no: a program cannot set it for itself |

Dropping stalled readers does not meet the limit on a large machine. It would also cut off honest readers, whenever over 256 on slow lines fetch a large round. The commit "Try dropping stalled readers" has it.
A collector at 10% would do about three times the work, just when a flood has taken the CPU. That was not measured.

What is left to try is to keep waiting requests out of package http.

**Test.** `TestAPortFullOfUnreadRepliesKeepsTheWebInItsBudget`.
