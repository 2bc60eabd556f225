# Very large rounds took the web over its budget

## How it showed

It was left open by [bug 22](bug-22-web-overload.md), which the review of b1f8cdc found. Two unread replies, for rounds of 55,000 posts of control characters, held 108 MB.

A reviewer of [bug 94](bug-94-largest-reply.md)'s fix found another effect. An attacker left one round's JSON unread, and two readers at other addresses asked for two more.
There was no room for three bodies, and the honest reader of the largest was cut off.

## Cause

A round's JSON was made whole. Every page and search also loaded each round whole, and parsed it into a second copy.

## Fix

The web never loads a round. The archive checks it on disk, and the web reads its posts one at a time. A page keeps only those that it may show.
A round's JSON is made as its reader takes it, so it needs no room that others hold. As for a `.bin`, the last piece is sent only if the hash is right.

With rounds of 131,072 posts, the most there can be, and 1,000 connections that read nothing, a server grew by 65 MB.
The first attempt streamed only the JSON. With 55,000 posts the server still grew by 142 MB.

## Cost

A round's JSON is made twice: once for its length and hash, and once for its reader. The web knows a round's encoding, and a test holds its JSON to that of package `record`.
Withholding or mending a round waits for replies that are being made from the disk. A damaged round is still loaded whole, to tell what is wrong.

## Test

`TestVeryLargeRoundsKeepTheWebInItsBudget` took a reply's announced length for its memory. It now counts all that each request allocates, and allows 5 MB.
It and `TestOneUnreadReplyDoesNotCutOffOneOfTwoOtherReaders` fail without the fix.
