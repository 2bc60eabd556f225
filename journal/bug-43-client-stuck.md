# A client leaked sockets, and can still be stuck on old addresses or an old key

Two of this bug's four parts are mended. The README lists the others.

## How it showed

1. With `--websocket`, a server that never finished its TLS handshake kept every socket that was dialled to it: 3,757 in a day.
2. A browser could not read a retired server's `/federation.toml`.
3. **Open.** A new `federation.toml` in the folder does not override the moves of servers that have since been replaced.
4. **Open.** In a browser, a removed member's new invitation is ignored.

## Cause

1. The handshake of package http outlives the context of its request.
2. The reply lacked the header that allows any origin.
3. A saved move does not say whose it is.
4. The page takes any confirmed folder for a member's.

## Fix

1. `tunnel.Dial` closes its transport's connections when it returns.
2. A retired server sends the same headers as any other.

## Cost

None.

## Test

`TestASilentWebPortKeepsNoSocket` and `TestARetiredServersFileCanBeReadByABrowser` failed before their fixes.
`TestANewFederationFileOverridesTheMovesOfReplacedServers` and `TestARemovedMemberCanUseANewLink` show the open parts.
