# Two unread replies kept a larger one from other addresses

## How it showed

A tester of [bug 21](bug-21-unread-replies.md)'s fix found it, on a real server. One address left two replies of 2 MB unread.
A reader at another address then got status 503 for a round whose JSON has 4.9 MB. That takes 5,000 posts of control characters, or about 25,000 usual ones.

## Cause

To make room, the server hung up on the subnet that held the most bytes. That was the honest reader, with its one reply.

## Fix

A subnet with a single reader is dropped only if no subnet has several. There is always room for two bodies, so one address cannot keep out another's single reader.

## Cost

When the room is full, a subnet with several readers loses one first, even if a single reader elsewhere holds more.

## Test

`TestUnreadRepliesDoNotKeepALargerOneFromAnotherAddress` failed before the fix.
