# Making the tree easy to audit

The parts were written side by side, and worked. This is what a first reading of them together found, following one post from
`lanternwall post` to a reader. No format, limit or wait was changed. [A second pass](#the-second-pass) did two things that the
first had left. [The architecture](../docs/architecture.md) shows the result.

## What a source must trust

That is `internal/ui/page` and all that it imports from this module (`go list -deps ./internal/ui/page`), without tests.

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

- An offer on a link is now one of three named states, with its four moves listed ([`link.go`](../internal/client/session/link.go)).
- `contribute` in [`submit.go`](../internal/client/session/submit.go) reads as the protocol does: over? time to build? still waiting? then upload, offer,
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

**Not done then: a pure state machine** in a package of its own. The rules already run on one goroutine, wait for no socket, and are tested
in virtual time. But they must see how far an upload has got, and must sync the outbox before they send. As inputs and outputs those
would be one more layer to audit. We did not build it to find out.

## The server

- Which seeds a server may give a peer is the one rule of repair that privacy rests on, and it sat among timers and hedged calls. It is
  now the pure package `repair`, 103 lines, tested for every set of helpers.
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
| `must`, in tests (second pass) | 9 | `must.Get` |
| a process's CPU time (second pass) | 2 | `cputime.Seconds` |
| a drill's set-up, in tests (second pass) | 3 | `play` |

Two imports pointed upwards: `order` into `server/lobby`, and `internal/client/page` into `client`, whose helpers it sat among. They are
now `internal/sys/lobby` and `internal/ui/page`. `deadcode` found nothing but helpers for tests. Reading found a little more: a field of the
log's status that nothing read, two methods that only tests called, a wrapper, and 13 names exported for nobody.

## Left as it is

- **The coders of `wire` and `ledger`** look alike. One works on a stream within a budget, so that vectors are never copied. The other
  works on bytes, with a limit for each list. One coder would have to be both.
- **`share` has its own 7 and 5.** Its quadratics are right for no others, and array types tie its 7 to `federation.Size`.
- **Hash labels stay beside their hashes,** where an auditor looks for them. Some end in a zero byte and some do not; that is a format.
- **`localnet` imports `federationtest`,** because the demo needs all seven keys in one place. Neither `client` nor `server` imports
  anything of ours meant for tests or drills, except the 37 lines of hooks in `client/trace`.

## The second pass

| | before (3c43dfe) | after |
| --- | --- | --- |
| the program that a source runs | `lanternwall` | `lanternwall-source` |
| its lines of our Go | 26,396 | 9,396 |
| without comments and blank lines | 20,995 | 7,085 |
| other modules linked | 110 | 11 |
| lines of Go in their linked packages | 723,321 | 51,859 |
| size, stripped, for linux/amd64 | 35.6 MB | 8.6 MB |
| `internal/ui/page` and its imports, as counted above | 8,291 | 8,451 |
| `client` | 2,037 | 1,017, and 1,167 in `session` |

**A program for sources.** The count at the top was not the whole truth: a source's binary also held the server and the drill, and ran the initialisers
of CometBFT. The small program has `join`, `client`, `post`, `lock`, `read`, `verify` and `version`, from the same code as the full one. One test lists
what it may link, and another plays the sources' guide with it. It calls itself `lanternwall`, so that every message and guide is true of both.

**The rules are now the pure package [`session`](../internal/client/session/session.go)** (1190c0a). We had feared a layer of inputs and outputs. Three
interfaces with eight methods did instead, as in `tally`: the rules ask a socket how far it has got, and `Build` returns once the outbox is synced.
The client grew by 147 lines, the mends below included, and we found little to delete. In return, the code that decides when to speak can no longer
name a post or the outbox, and a test keeps it so. It still imports `wire`, for the messages.

We compared the two clients as before, in 400 new scenarios with about 145,000 dials, writes, syncs, events and samples of the status, three times each.
In 393 all six runs were the same to the nanosecond. In the other seven the old client does not always match itself, so each client ran those 60 times
more: every trace of the new one was also a trace of the old. One wait made wrong on purpose changed 20 scenarios, against 2 to 5 between any other run and the old client's first.

## Four small faults

These came after that comparison, and each has a test.

**Padded rounds** [cost a client 2.6 s a round](outside.md#again-after-the-last-fixes). It was worse than we had written: the allowance is a link's, and a server that
hangs up just short of it gets five links in a period. Comparing a stream's length with what it yields would not do, because each costly block
can yield a few hundred bytes. But an honest server deflates only the newest round. So a server may now send three deflated rounds between
new records, on all its links together, and is shunned at the fourth. CPU in the session for one period, without TLS; one run before and two after:

| a hostile entry sends | before | after |
| --- | --- | --- |
| 256 KiB of empty blocks, each with its own codes | 2.65 s | 0.10 to 0.11 s |
| the same, and hangs up to be dialled again | 12.3 s | 0.11 to 0.12 s |
| the same, before a round of 3.3 MB | 1.23 s | 0.16 to 0.18 s |
| plain rounds of 3.3 MB, hanging up likewise | 0.15 s | 0.17 to 0.22 s |

The last row is about 80 MB, and was [mended only later](#wasted-bytes). Counting all messages by server, not by link, would have mended it. But in a long stall honest servers' greetings
would then add up until they were shunned, and the crowd would go to the quiet liars.

**A client that woke** reported a stall, because a record was two periods overdue: it had not been there to take it. It now waits a period
after waking, unless the servers themselves say so. **`status`** now says when the newest round was aborted for too small a crowd. **A post of only
spaces** is refused by `post` and by the page; the protocol and the package `client` still allow one.

## Wasted bytes

The 80 MB above was too low. Only a Round was charged its length, so a receipt of 4 MiB for some other round cost a 512th of the allowance, and a message
that never ended cost nothing. That also ruled out our first idea, to leave an entry whose rounds are unasked for or do not advance. So the client now counts
what it reads, below TLS, against the server. It counts whole chunks of 16 KiB, which a greeting never fills: a long stall adds nothing up.

Each new record lets *every* server off one copy. With only its sender let off, a liar who came first had the honest entry shunned; with every count set
back to zero at each record, the liars wasted as much as before on unfinished messages. The tests fail either way. The limit stayed at 16 MiB, which an honest server that
is streaming old records may need when the client skips.

What a client received in 20 simulated rounds, with its first two choices hostile (honest service is 0.2 MiB); one run before and 30 after:

| the two send, and then hang up | before | after |
| --- | --- | --- |
| plain rounds of 2 MB, 15 MiB a connection | 521 MiB | 32.4 MiB at most |
| stray receipts of 1 MiB, 100 MiB a connection | 5,561 MiB | 32.3 MiB |
| 3 MiB of a message that never ends | 106 MiB | 32.5 MiB at most |

Our first build failed its test once, at 34.1 MiB: the reader went on after the session had hung up, until the closing caught up with it. It now stops at once.
[The threat model](../docs/threat-model.md) lists what is still not counted.
