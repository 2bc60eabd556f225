# Dead connections locked a server out of its peers

## How it showed

A model that wrote none of the code put a relay before one server, which now and then dropped that server's end of each connection and left the other open. After seven drops every peer refused the server, until the peers were restarted.

## Cause

The called end waited for a request with no deadline, and at 128 connections it refused the newest. [Bug 151](bug-151-dead-feed.md) had mended only the caller's end.

## Fix

At the limit the oldest connection gives way. A deadline alone would not do: a dead feed is not idle, and lasts as long as its round.

A search for other waits with no end found these, each mended:

- A connection between requests, and a stripe that never named its bundle. Each also kept the keys to all that it had carried.
- The work on a request went on after its caller had hung up. A pulse that cannot be sent ends it, also while it waits for one of the four places for large replies.
- A front's connection for tunnels that never sent its prefix kept one of that front's places.

Replies that nobody reads were suspected too. Each write already has a deadline of 30 seconds.

## Cost

A peer that has over 128 live calls loses its oldest, and not its newest.

## Test

`TestAPeerKeepsOnlyItsNewestConnections`, `TestAnAbandonedConnectionIsClosed`, `TestTheWorkOnACallEndsWhenItsCallerHasGone` and `TestAFrontsConnectionThatSaysNothingIsClosed` each failed before.
The first replaces a test that demanded the refusal of the newest, and holds the same limit.
