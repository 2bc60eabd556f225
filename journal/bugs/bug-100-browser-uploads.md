# A flood of requests from a browser's address kept it out of rounds

## How it showed

A tester of the browser client found it. It came with the fix of [bug 20](bug-20-tab-crash.md). One address kept 1,200 connections to each web port, and sent 2.7 MB of requests a second to each.
It was the members' own address, as every address is behind a proxy. With whole tables and rounds of 10 s, a browser that was already connected missed every round until the flood ended.
Its page said "connected". A program with a WebSocket missed none.

## Cause

A browser's bytes go up in further requests. Those waited for the readers' throttle: once for the headers, once for each 4 KiB of the body, and once for the reply.
A turn took about a second, and a table needs dozens.

## Fix

The body of a request for an enrolled client's tunnel waits for nobody. Nor does the reply, if the body was delivered. The client already pays the client port for each piece.

The headers are read before anyone knows whose they are, and a proxy sends each request on a new connection. So the port looks at how a read begins.
If that names an enrolled client's tunnel, the read takes the tunnel's one pass. The tunnel gets its next pass by delivering a body. So a member cannot use its tunnel's name to flood the port.

## Cost

A member can make the server parse one request of 4 KiB for each piece in its budget.

The connection that carries the requests is still a reader's. An attacker at the same address can evict it with 2,000 more, or delay its start with over 2,000 a second. That is part of [bug 110](bug-110-shared-address.md).

## Test

`TestOnlyAnEnrolledBrowsersUploadsWaitBehindNoReader` fails without the fix. It also shows that every other request still waits.

The first case, with 8,400 connections, was run again before the fix and cost six rounds. It was not run after the fix.
With 1,500 connections to its entry alone, Chromium ended on another server before the fix, and stayed after it. Neither run lost a round. Nor did 420 connections to each server, before or after.
No flood was played through nginx or HTTPS.
