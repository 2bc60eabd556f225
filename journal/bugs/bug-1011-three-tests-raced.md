# Three tests raced the servers

**Found by** CI and a developer, on crowded machines. Each failure was then forced. Only the tests changed, at no cost: see [the list](../changed-tests.md#the-changes-with-bug-1011).

## `TestNewsOfAStallIsSpreadOut`

Only 369 of 400 clients had heard of a stall's end in the same virtual instant. A front's link makes 200 writes at once, and then gathers frames for 20 ms, as it should.
Usually a few writes carry all 400 statuses. When the thread that makes them is slow, each gets its own.

Yielding after each status forced that: 135 of 400, and CI's second error too. The new test's case for several cores passes with those yields. Load alone did not repeat it.

## `TestOnlyTheOperatorsWordOnTheNewestRoundCounts`

The test waited for a status in which only server 7 was missing, and then judged the advice of a later one. A report lapses after three seconds, so that one can rightly name another peer too.
Stopping the process for 3.2 s between the two gave "It waits for server 5 (Server 5) and server 7".

## `TestAServerAsksAfterTheQuestion`

The test asked server 1 as soon as server 2 had applied a block. But [a confirmation](../../docs/protocol/recovery.md#answering) covers what five servers have applied, and four peers may not have the block yet.
With the log's links into servers 3 to 7 delayed by 80 ms, server 1 said "nobody has joined with that invitation". Random pauses of up to 6 s did not repeat it in 16 runs.
The first failure's message was not kept, so it may have had another cause.

The product still has that window: one server can tell of an enrolment or a carried motion a moment before another denies it. A published round has no such window, since five have signed it.
