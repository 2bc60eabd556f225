# Suspicions

The review of b1f8cdc suspected these by reading, and had no test for them.

## Edges

- The private port does not check `Host`. It was true, and is [bug 67](bug-67-rebinding.md).
- The client port keeps a failed read of a recent round. It was true, and is [bug 68](bug-68-kept-failure.md).
- A page of under 64 KiB can count as a large reply, because the pool goes by its capacity. It was true, and went with [bug 21](bug-21-unread-replies.md): see `TestABodyCountsByItsLength`.

## Leads from the testers

- An empty or cut `withheld.toml` brings posts back. It was true, and is [bug 84](bug-84-withheld-list-cut.md).
- A crash can lose a `Published` that a slow `OnEvent` had yet to take. True, but no bug: the post is out once and gone from `Waiting`, and a write that waited for the callback, or a note on disk, would show who posted. `client.Kind` now says so.
- A reader that restarts can keep a notice for good. It was true, and is [bug 85](bug-85-fuller-copy.md).
- `live.js` says "Newest rounds" during a 503. It was true, and is [bug 86](bug-86-live-page.md).
- A mirror forgets moves. It was true, and is [bug 87](bug-87-mirror-moves.md).
- A server on other ports than it announces gets no advice. It was true, and is [bug 88](bug-88-other-port.md).
- Voting again does not renew a vote. It was true, and is [bug 89](bug-89-vote-renewal.md).
