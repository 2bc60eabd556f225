# Making the tree easy to audit

The parts were written side by side, and worked. This is what a first reading of them together found, following one post from
`lanternwall post` to a reader. No format, limit or wait was changed. [The architecture](../docs/architecture.md) shows the result.

## What a source must trust

That is `internal/page` and all that it imports from this module (`go list -deps ./internal/page`), without tests.

| | before (d53e081) | after (19e5fa8) |
| --- | --- | --- |
| lines of Go | 7,828 | 8,256 |
| without comments and blank lines | 5,868 | 6,124 |
| `client` alone | 1,786 | 2,032 |
| functions in `client` with more than 10 paths (`gocyclo`) | 11, the worst 16 | 3, the worst 12 |
| the same in `internal/server` | 7, the worst 20 | 5, the worst 15 |

Add about 350 lines of commands, and 399 of assembly that the `purego` tag leaves out. age has about 6,900 lines and wireguard-go
14,000. **It grew.** About 100 of the new lines are the [review of the cryptography](review-cryptography.md), done at the same time. The
rest are mostly names for conditions that had none. The trouble with the client was never its length.

## The client

Its rules were right, but could not be held against the protocol. A link's `owed` was both a time and a state, `invited` was a second
flag that could never be set with it, and one function chose a server, declined others, began a new pass and sent the header.

- An offer on a link is now one of three named states, with its four moves listed ([`link.go`](../client/link.go)).
- `contribute` in [`submit.go`](../client/submit.go) reads as the protocol does: over? time to build? still waiting? then upload, offer,
  or start another pass. Each question is a function.
- All the code that sees a post is in [`queue.go`](../client/queue.go), 146 lines. It was spread over three files, and five more places
  reached into the outbox for a round's number. That traffic cannot depend on the queue can now be checked by reading one file.
- Goroutines, locks and connections left the link for [`socket.go`](../client/socket.go).

**Is it the same client?** The tests check outcomes, and would pass with many changes of timing. So the old and the new were each run
through 400 random scenarios in the virtual-time world of `client/world_test.go`: servers that die, stall, dawdle, withhold and lie, with
crashes of the client. Every dial, write and sync was compared to the nanosecond, with the posts' events and samples of the status:
100,000 entries in all. The harness needs both versions, and is not kept.

The first attempt showed nothing, because the old client matched *itself* in only 320 of the 400: the scheduler breaks ties. On one
thread without preemption, 7,999 of 8,000 runs of the old client gave their scenario's usual trace, and 3,598 of 3,600 of the new gave
that same trace. The three strays were in three scenarios, and each happened once. Two conditions made wrong on purpose changed 54 and 24 scenarios.

**Not done: a pure state machine** in a package of its own. The rules already run on one goroutine, wait for no socket, and are tested
in virtual time. But they must see how far an upload has got, and must sync the outbox before they send. As inputs and outputs those
would be one more layer to audit. We did not build it to find out.

## The server

- Which seeds a server may give a peer is the one rule of repair that privacy rests on, and it sat among timers and hedged calls. It is
  now the pure package [`repair`](../internal/repair/repair.go), 103 lines, tested for every set of helpers.
- Files that had two or three subjects were split: sealing keys were in `vote.go`, and enrolment and seats in `session.go`.
- Five callbacks that each checked a reply's type became `call` and `callOnce`.

## Written more than once

| what | copies | now |
| --- | --- | --- |
| sleeping until a context ends | 5 | `wait.For`, `wait.Until` |
| a channel closed and replaced to wake waiters | 4 | `wait.Bell` |
| TLS with pinned keys, and so `InsecureSkipVerify` | 2 | `wire.PinnedTLS` |
| reading an operator's file, with advice on failure | 2 | `server.ReadFile` |
| the two faulty servers | 5 | `federation.Faulty` |
| three uploads a round, in client and server | 2 | `wire.MaxUploads` |

Two imports pointed upwards: `order` into `server/lobby`, and `internal/client/page` into `client`, whose helpers it sat among. They are
now `internal/lobby` and `internal/page`. `deadcode` found nothing but helpers for tests. Reading found a little more: a field of the
log's status that nothing read, two methods that only tests called, a wrapper, and 13 names exported for nobody.

## Left as it is

- **The coders of `wire` and `ledger`** look alike. One works on a stream within a budget, so that vectors are never copied. The other
  works on bytes, with a limit for each list. One coder would have to be both.
- **`share` has its own 7 and 5.** Its quadratics are right for no others, and array types tie its 7 to `federation.Size`.
- **Hash labels stay beside their hashes,** where an auditor looks for them. Some end in a zero byte and some do not; that is a format.
- **`localnet` imports `federationtest`,** because the demo needs all seven keys in one place. Neither `client` nor `server` imports
  anything of ours meant for tests or drills, except the 37 lines of hooks in `client/trace`.
- **`must`,** six lines, is repeated in the tests of several packages, and `cpuSeconds` in the server and the drill.
- **It is one program.** A source's binary also holds the server, and so runs the initialisers of CometBFT and its many dependencies
  (`testing` and testify among them), which the count above leaves out. The `client` package needs only eight other modules.
  A second command for sources alone would make the count the whole truth, and is the first thing that we would do next.
