# Suspicions

The review of b1f8cdc suspected these by reading, and had no test for them.

## Edges

- The private port does not check `Host`. It was true, and is [bug 67](bug-67-rebinding.md).
- The client port keeps a failed read of a recent round. It was true, and is [bug 68](bug-68-kept-failure.md).
- A page of under 64 KiB can count as a large reply, because the pool goes by its capacity. It was true, and went with [bug 21](bug-21-unread-replies.md): see `TestABodyCountsByItsLength`.
