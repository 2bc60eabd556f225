# Odd posts and many idle readers together take the web just over its budget

This bug is open.

## How it showed

A tester of [bug 22](bug-22-web-overload.md)'s fix combined its two attacks. Rounds had up to 5,000 posts of control characters. One address opened 1,000 connections, asked for every kind of reply, and read none.
In eight runs the server grew by 99 to 105 MB. The budget is 100 MB. With 2,000 connections it grew by 149 MB. A reader at another address got every reply, within two seconds.
The server was alone, so it made no feed. That would add more.

## Cause

Each part is bounded, but the bounds add up. They are the connections, the unread replies, and the making of a round's JSON.

## Fix

None was tried. A JSON that is streamed from the archive, as a `.bin` is, would save some. It would also mend `large-json`.

## Test

`TestManyUnreadRepliesOfControlCharactersKeepTheWebInItsBudget`, marked `web-memory`.
