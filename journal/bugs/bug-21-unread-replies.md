# One address could keep rounds from readers, and one liar could then hide a post

## How it showed

The review of b1f8cdc found it. One address asked each server for 50 old rounds, and read no reply.
Every other reader then got status 503 for any usual round. `read` took a liar's notice for a post whose text six servers had.

## Cause

1. A server kept unread replies in 8 MiB of memory. When that was full it refused the newcomer, whoever held the room.
2. A reader that looked for a text counted a 503 as a reply, and stopped when all had replied.

## Fix

1. A round's `.bin` holds no room. It is read from the archive, 16 KiB at a time, as its reader takes it. So it does not matter who shares the reader's address.
   The pieces are hashed on the way. If the round has changed or is damaged, the last piece is not sent.
2. For other replies, the server makes room. It hangs up on a reader of the subnet that holds most, and picks the one that has gone longest without reading.
   There is always room for two bodies, so one large body cannot keep out a larger one.
3. A reader asks a busy server again. It accepts a notice only if three copies have it, and at most two servers are busy.
   Otherwise `Round` and `Latest` fail with `ErrUnsure`, and `Wait` goes on. It cannot wait for every busy server, because two liars could say 503 for ever.

## Cost

A `.bin` is read and hashed twice, and each of its readers holds 16 KiB. It takes about twice as much of the port's rate of writes.
While any server is busy, a round with a withheld post takes ten seconds.
With fewer than three servers up, `read` now fails at a round with a withheld post.

What is left:

- An attacker who shares a reader's address can cut off a slow download of a page or of JSON. It must ask for 8 MiB between two of that reader's reads.
- It can also evict the reader's connection, by opening 2,000 more.
- A follower of named sources accepts a notice after ten seconds while one or two of them are busy. Otherwise one source could stop a mirror for good. The mirror goes on looking for the text.

The first two are the known issue `shared-address`. A port cannot tell apart those who share an address, and must drop someone to bound its memory. The third is mended: see [bug 108](bug-108-busy-source.md). So is the first, for JSON: see [bug 110](bug-110-shared-address.md).

## Test

`TestOneLiarCannotKeepARoundFromReaders` and `TestABusyServerDoesNotAgreeThatAPostIsWithheld` failed before the fix.
`TestUnreadRepliesKeepNoReplyFromOthers` and `TestTheIdlestReaderOfTheGreediestSubnetIsDropped` cover readers who share an address.
`TestSlowReadersHoldBoundedMemory` expected the 503. It now counts the bytes that stuck readers hold.
