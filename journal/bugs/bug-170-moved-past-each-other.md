# A server that moved from an old backup never came back

## How it showed

A tester of the core found it, with no fault. Servers 2, 3 and 4 had moved. Server 7 then moved, from its backup of the ceremony. It stayed at height 0 for good.
With one earlier move and two servers down, five servers ran and made no round.

Meanwhile its `status` said that only four servers reached each other, though six made rounds. With an archive and no ledger, it also called healthy peers "behind".

## Cause

Server 7 dialled the movers at their old addresses, and they dialled its old one. The log has every move, but a starting server fetches nothing until four peers report.

`status` spoke for all seven from what one server saw. It also read a peer's published rounds from its own ledger, however old that was.

## Fix

A peer replies to a Moved with the newest addresses that it knows of the others. They are signed and have versions, so anyone may pass them on.
The mover then tells those servers where it is. One honest peer that it can reach is enough.

A liar can pass on only what a server has signed, and only a higher version counts. It can have six signatures checked a second. It cannot tell a server of that server's own addresses.

`status` now says how many this server reaches. It judges a peer by the ledger only while that is up to date.

## Cost

Up to six small replies to each Moved. A move that has reached one peer cannot be taken back by starting the old machine: sign the old addresses again.

## Test

`TestAServerMovesFromABackupThatLacksOtherMoves`, `TestForgedRepliesToAnAnnouncement`, `TestAReplyToAnAnnouncementNamesTheOtherMovers`, and two cases of `TestAdvice`.
