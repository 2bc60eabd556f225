# Offline, the client said "Connected", and then that the post had left

## How it showed

Go offline in a browser, and write a post. The page said "Connected" for 27 s, and then "It has left", 4 times of 4. Joining during a stall said "Check your connection", after 62 s.

## Cause

`Sent` was reported when the submission was built. An idle connection shows nothing until it is used. An entry counted as connected for two periods after it failed to reply. `Join` ignored a server's word that it was stalled.

## Options

- **Say `Sent` when a server asks for the body.** That was the first plan, and it is wrong. Packets repeat from round to round, so a server that has the last ones may need only the header.
- **Ping the entry.** It costs every client bytes and every server work, to show sooner what the next offer shows anyway. It was not built.
- **Say `Sent` when the header is handed to a connection.** Chosen.

## Fix

If a round's offers end and none has reached a connection, its post goes back to the queue, and can be cancelled. The socket refuses that header from then on. All this happens with a post or without.
At first the recall was reported as `Retry`. That event means that a record has spoken, and the drills check so. The post now just stays waiting.
An entry that is late with a reply does not count as connected. A browser's client hangs up when the browser says that it is offline.
`Join` returns `ErrStalled` once three servers have been stalled for 15 s.

## Cost

A line that dies silently still looks connected until the next offer goes unanswered, and a post that was handed to it may have left. After a restart, the client does not know that nothing had left.

## Test

`TestAPostHasNotLeftWhileNoServerCanBeReached`, `TestASilentEntryDoesNotCountAsConnected` and `TestJoinSaysSoonThatTheFederationIsStalled`.
