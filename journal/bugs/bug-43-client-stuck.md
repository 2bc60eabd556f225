# A client leaked sockets, and could be stuck on old addresses or an old key

The review of b1f8cdc found all four parts.

## How it showed

1. With `--websocket`, a server that never finished its TLS handshake kept every socket that was dialled to it: 3,757 in a day.
2. A browser could not read a retired server's `/federation.toml`.
3. A new `federation.toml` in the folder did not override the moves of servers that had since been replaced.
4. In a browser, a removed member's new invitation was ignored.

## Cause

1. The handshake of package http outlives the context of its request.
2. The reply lacked the header that allows any origin.
3. A saved move did not say whose it is.
4. The page took any confirmed folder for a member's.

## Fix

1. `tunnel.Dial` closes its transport's connections when it returns.
2. A retired server sends the same headers as any other.
3. The outbox notes whose each move is. A move is dropped once its seat has another holder, however the client learns of that.
4. If three servers say that the key is removed or excluded, a page that was opened with a link offers to erase the key and join again.
   A link alone erases nothing. After a wrong passphrase, the page now says how to start afresh.

## Cost

The file `outbox` has 112 more bytes. An older one is still read, but loses its moves for seats that have ever changed hands. Any server tells it those again.
An older program calls the new file damaged.

## Test

`TestASilentWebPortKeepsNoSocket` and `TestARetiredServersFileCanBeReadByABrowser` failed before their fixes.
`TestANewFederationFileOverridesTheMovesOfReplacedServers` and `TestARemovedMemberCanUseANewLink` showed the other two. The second now presses the new button, and then posts.
`TestAMoveLastsAsLongAsItsServer` has the older file.
