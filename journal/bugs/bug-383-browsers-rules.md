# The site overlooked two rules of browsers

## How it showed

A page on another origin could not read `ETag` or `Lanternwall-Age`, or send `If-None-Match`. And six open front pages stalled the site in that browser.

## Cause

No header was exposed, and `OPTIONS` was refused. A browser has six HTTP/1.1 connections to a host, and each front page held one in a long poll.

## Options for the windows

None but the last was built.

- HTTP/2. It would need new budgets for the port, and does nothing for plain HTTP.
- No long polls. Every open page would then ask several times a round, and each question is confirmed with four servers.
- A long poll only in the window that has the focus. A page on a second screen would never have one.
- A long poll only in the window that holds a Web Lock. Chosen.

## Fix

All headers are exposed and allowed, since all is public. A window without the lock fetches the page every 6 to 9 s. Beside six windows, another page then took 8 ms.

## Cost

Plain HTTP has no Web Locks, except on loopback. There every window is up to 9 s late, and asks about four times in a round of 30 s, where it asked twice or more.

## Test

`TestAPageOfAnotherOriginCanUseTheHeaders` and `TestOpenPagesHoldOneConnectionBetweenThem`, both in Chromium.
