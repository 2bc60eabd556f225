# Odd posts and many idle readers together take the web just over its budget

This bug is mended for 1,000 connections. A full port of 2,000 [has a budget of its own](bug-385-web-budget.md).

## How it showed

A tester of [bug 22](bug-22-web-overload.md)'s fix combined its two attacks. Rounds had up to 5,000 posts of control characters. One address opened 1,000 connections, asked for every kind of reply, and read none.
In eight runs the server grew by 99 to 105 MB. The budget is 100 MB. With 2,000 connections it grew by 149 MB. A reader at another address got every reply, within two seconds.
The server was alone, so it made no feed. That would add more.

## Cause

Each part is bounded, but the bounds add up. They are the connections, the unread replies, and the making of a round's JSON.

## Fix

[Bug 109](bug-109-large-rounds.md)'s fix makes no round or JSON whole. A reader of a stored reply now holds 8 KiB of it, where it was 16 KiB.
With 1,000 connections the server grew by 82 to 84 MB in three runs.

With 2,000 it still passes 100 MB. The test stopped at 117 MB, so the peak may be higher.
A profile showed about 21 KB of stack for each connection, and 12 KB of package http's buffers and headers. That is 66 MB before any reply.

One more attempt failed. Making each reply on a goroutine of its own, to keep the connections' stacks small, gave 109 MB. It was not kept.
Letting in fewer connections was not tried, because 1,500 followers are promised a place.

## Cost

A `.bin` takes twice as many of the port's writes. All readers of rounds together get at most 80 MB a second.

## Test

`TestManyUnreadRepliesOfControlCharactersKeepTheWebInItsBudget` has lost its mark. `TestAPortFullOfUnreadRepliesKeepsTheWebInItsBudget` was marked `web-memory`.
