# One lying server could crash a browser's tab

## How it showed

One lying server sent one WebSocket message of 2,100 MiB, and the tab crashed. With compression, 2.3 MB was enough. The review of b1f8cdc found both.

## Cause

A browser takes in a whole WebSocket message before the page sees any of it. It also goes on reading after `close()`.

## Fix

The page opens no WebSocket, and its policy forbids one. The server's bytes come down [one endless response](../../docs/protocol/links.md#the-way-in-for-browsers).
The page sees that in pieces, after any decompression, and cuts it off at 32 MiB unread. The browser's bytes go up in further requests, whose responses are never read.
Programs still use the WebSocket, whose reads they control.

We did not build these:

- **Refusing compression.** The liar can still send every byte.
- **A worker for each socket.** A worker shares its tab's process, so it cannot run out of memory alone. The page could end it after some silence.
  But an honest server is silent for most of a period, and a fast line carries gigabytes in that time.
- **A WebSocket only for sending.** The server can send on it all the same.

## Cost

- The protocol has a second way in. A new page calls a server of b1f8cdc unreachable, and cannot say that it runs another version.
- nginx needs two more lines, or it refuses a browser's bytes.
- Each message from a browser costs a request's headers. Each 64 KiB of an upload costs a round trip.
- A browser has a second connection to its entry, which counts as a reader's. So a flood of the web port can now delay a browser that is already connected.
  Subnets take turns there, but behind a proxy all are one subnet.
  With whole tables and rounds of 10 s, 1,200 connections to each server from a browser's own address kept it out until the flood ended. With factored tables they did not.
  That was [bug 100](bug-100-browser-uploads.md). Only a flood of new connections can still do it.
- A browser may use one connection for requests of two tunnels. A server can then tell which member is checking for moves. It could already tell by the address.
- The server's own HTTPS now takes records of 16 KiB from anyone, where it took 8 KiB. Browsers send bodies in such records.

## Test

`TestNoServerCanCrashATab` floods Chromium in six ways, with 2,200 MiB each. The browser hung up after 6 to 88 MiB, and the tab grew by 11 MiB.
The test also fails if the page opens a WebSocket, as it did before the fix. It replaces the two tests that showed the bug, which needed one.
`internal/ui/web/stream_test.go` tests the server's end. Firefox was run once, and so were whole tables. Safari and phones were not tried.
A reviewer ran Chromium against the server's own HTTPS, with both kinds of table, and it missed no round.
The abuses of the WebSocket were played once through 500 such tunnels, and grew a server by up to 98 MB. No test repeats that.
The test of "nothing before the press" failed once on a busy machine. It saw one request for the tunnel of a page that had just been left, most likely made before that.
It now lets two rounds end before it takes its next step, and still allows no request after that step.
