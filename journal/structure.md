# Making the tree easy to audit

**A source runs a small program of its own, and the rules that decide when a client speaks are a pure package that cannot name a post.** When that program was split off it had 9,396 lines of our Go and 11 other modules,
against 26,396 and 110 before. There is one coder and one file format, in place of two and three. [The architecture](../docs/architecture.md) shows the result.

The session and the server are now made of parts whose use of each other runs one way, and operators' votes share one mechanism. With [the new names](names.md), that made the product 2,000 lines longer.

None of the tidying made the code shorter, though we expected it to. What an auditor saves is a second and third set of rules. Each rewriting of the client was compared with the one before, to the nanosecond.

- [The first pass](#the-first-pass)
- [The second pass: a program for sources, and a pure session](#the-second-pass-a-program-for-sources-and-a-pure-session)
- [Merging what was written several times](#merging-what-was-written-several-times)
- [The session in thirteen parts](#the-session-in-thirteen-parts)
- [The server in parts](#the-server-in-parts)
- [One mechanism for votes](#one-mechanism-for-votes)
- [Did it cost anything?](#did-it-cost-anything)

## The first pass

The parts were written side by side, and worked. This is what a first reading of them together found, following one post from
`lanternwall post` to a reader. No format, limit or wait was changed. [A second pass](#the-second-pass-a-program-for-sources-and-a-pure-session) did two things that the
first had left.

### What a source must trust

That is `internal/ui/page` and all that it imports from this module (`go list -deps ./internal/ui/page`), without tests.

| | before (d53e081) | after (19e5fa8) |
| --- | --- | --- |
| lines of Go | 7,828 | 8,256 |
| without comments and blank lines | 5,868 | 6,124 |
| `client` alone | 1,786 | 2,032 |
| functions in `client` with more than 10 paths (`gocyclo`) | 11, the worst 16 | 3, the worst 12 |
| the same in `internal/server` | 7, the worst 20 | 5, the worst 15 |

Add about 350 lines of commands, and 399 of assembly that the `purego` tag leaves out. age has about 6,900 lines and wireguard-go
14,000. **It grew.** About 100 of the new lines are the [review of the cryptography](testing.md#the-cryptography), done at the same time. The
rest are mostly names for conditions that had none. The trouble with the client was never its length.

### The client

Its rules were right, but could not be held against the protocol. A link's `owed` was both a time and a state, `invited` was a second
flag that could never be set with it, and one function chose a server, declined others, began a new pass and sent the header.

- An offer on a link is now one of three named states, with its four moves listed ([`link.go`](../internal/client/session/link.go)).
- `contribute` in [`submit.go`](../internal/client/session/upload.go) reads as the protocol does: over? time to build? still waiting? then upload, offer,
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

### The server

- Which seeds a server may give a peer is the one rule of repair that privacy rests on, and it sat among timers and hedged calls. It is
  now the pure package `repair`, 103 lines, tested for every set of helpers.
- Files that had two or three subjects were split: sealing keys were in `vote.go`, and enrolment and seats in `session.go`.
- Five callbacks that each checked a reply's type became `call` and `callOnce`.

### Written more than once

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

### Left as it is

- **The coders of `wire` and `ledger`** look alike. One works on a stream within a budget, so that vectors are never copied. The other
  works on bytes, with a limit for each list. One coder would have to be both. We [merged them later](#two-coders) all the same.
- **`share` has its own 7 and 5.** Its quadratics are right for no others, and array types tie its 7 to `federation.Size`.
- **Hash labels stay beside their hashes,** where an auditor looks for them. Some end in a zero byte and some do not; that is a format.
- **`localnet` imports `federationtest`,** because the demo needs all seven keys in one place. Neither `client` nor `server` imports
  anything of ours meant for tests or drills, except the 37 lines of hooks in `client/trace`.

## The second pass: a program for sources, and a pure session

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

**A program for sources.** The count of the first pass was not the whole truth: a source's binary also held the server and the drill, and ran the initialisers
of CometBFT. The small program has `join`, `client`, `post`, `lock`, `read`, `verify` and `version`, from the same code as the full one. One test lists
what it may link, and another plays the sources' guide with it. It calls itself `lanternwall`, so that every message and guide is true of both.

**The rules are now the pure package [`session`](../internal/client/session/session.go)** (1190c0a). We had feared a layer of inputs and outputs. Three
interfaces with eight methods did instead, as in `tally`: the rules ask a socket how far it has got, and `Build` returns once the outbox is synced.
The client grew by 147 lines, the mends below included, and we found little to delete. In return, the code that decides when to speak can no longer
name a post or the outbox, and a test keeps it so. It still imports `wire`, for the messages.

We compared the two clients as before, in 400 new scenarios with about 145,000 dials, writes, syncs, events and samples of the status, three times each.
In 393 all six runs were the same to the nanosecond. In the other seven the old client does not always match itself, so each client ran those 60 times
more: every trace of the new one was also a trace of the old. One wait made wrong on purpose changed 20 scenarios, against 2 to 5 between any other run and the old client's first.

### Three small faults

[A new user](testing.md#following-the-guides-as-a-newcomer) had met these. They were mended after that comparison, as were [padded rounds](budgets.md#padded-rounds), and each has a test.

**A client that woke** reported a stall, because a record was two periods overdue: it had not been there to take it. It now waits a period
after waking, unless the servers themselves say so. **`status`** now says when the newest round was aborted for too small a crowd. **A post of only
spaces** is refused by `post` and by the page; the protocol and the package `client` still allow one.

## Merging what was written several times

A reader met two coders, three checksummed file formats and several loops that ask peers, and the operators' program linked the drill's
attackers. Now there is one coder and one file format. We expected the merges to save lines, and they did not: each shared package
needs what all its users needed, and comments for strangers.

Lines are of Go, with comments and without tests.

| | before | after |
| --- | --- | --- |
| our code in `lanternwall`, when the drill became [a program of its own](../drill/README.md) | 27,399 | 22,471 |
| `ledger`, `wire` and `sys/coder`, when the coders became one | 2,089 | 2,097 |
| `internal/` and `cmd/`, when the file formats became one | 19,825 | 19,861 |

### Two coders

The ledger's coder worked on a slice, and that of `wire` on a stream. [`coder`](../internal/sys/coder/coder.go) works on a stream, so that a table is
still never copied. No byte changed. Parsing and applying a round's holdings took 78 to 83 ms before and 75 to 87 ms after, in three
alternate runs on a busy machine.

One difference nearly slipped through, with the tests of both packages passing. The ledger reads an empty list as nil, and `wire` does not. A
server takes nil to mean that a peer has not spoken, so a peer that sent an empty share would not have been named as a liar. `wire` keeps its rule.

`record` and `order` keep their own encodings. They use lengths of one, two and three bytes, `record` cuts all its texts from one copy,
and most of `order`'s is checks on protocol buffers.

### Three file formats

The spools had a length and a CRC-32C, the log's segments a length and SHA-256, and the archive a CRC-32 in its index. All now use
[one record](../internal/sys/spool/record.go), and the first two one way to append. Each keeps [its own rule](round.md#a-damaged-disk-or-only-a-power-cut) for telling a torn write from damage. The log's
checksum went from 256 bits to 32. It guards against a failing disk and not an attacker, and what peers send is checked by hash and signature as before.

The hard part was that a spool must now take records of any length. One bad byte must still lose only its own record, and bytes that
a client chose must never pass for a record. Only the last of these ways was built.

| to find the record after a damaged one | |
| --- | --- |
| look only at multiples of one size, as before | needs one size |
| write each length twice | a bad sector takes both, and with them the rest of the file |
| cut records into cells of one size, each with a mark | copies and pads everything, and the log reads snapshots by offset |
| search byte by byte, with a secret in the checksums | **chosen** |

The checksums start from 32 bits of a hash of the server's key, which a client cannot know. Each place that a client prepares passes
once in four billion times, and is looked at only if that very record is torn or damaged. The length has a checksum of its own, so a false start is cheap:
the search takes 11 ms for each MiB of rubbish. The archive puts a round's number where the secret goes, since its index no longer has the round's checksum.

### What was not merged

The loops outside the server look alike, but each stops by another rule, and that rule is its defence.

| loop | asks | stops at |
| --- | --- | --- |
| `order`, for blocks | one more whenever one fails or is slow | the first that verifies |
| `bulletin`, for a round | the same, but it rests and asks again | the first that verifies, or five that have none |
| `bulletin`, for the newest | all | five answers, and takes the highest |
| `client`, for the federation file | all | all answers, since the quick ones may be hostile |
| `client`, to enrol | all | three that agree |

A search for runs of six like lines found 57 pairs. Nearly all were lists of imports, command definitions, tests or unrolled assembly, and none was worth a function.

### One meaning for each word

"Entry" had three meanings, "chain" four, and nine types were called round. Now an *entry* is the server that a client uploads to. What a
server says in the log is a *statement*, and one client's part of a whole table is a *slip*. A *chain* is the one that seals. A *round* is the
bulletin's, and what CometBFT calls a round is an *attempt*. Older pages of this journal, and two labels inside hashes, keep the old words.

## The session in thirteen parts

**The session is now thirteen parts whose use of each other runs one way, and it behaves as before.** It grew from 1,633 lines to 1,985.

`Session` had 87 methods in 11 files. By `go/types`, 22 pairs of files used each other, and 10 of the 11 were in or above a cycle. Now there are 17 files and no cycle.
`Session` has 6 methods. The largest parts are `uploader` (28) and `serverPool` (18). There is no new interface or callback.

Three things had made the cycles.

- Backing off needs the next deadline, and whether a server disputes the client's number. So `schedule` and `membership` lie below `serverPool`, and dial nobody.
- The clock both told the time and dialled servers to check it. Those are now `clock`, at the bottom, and `clockSync`.
- A link and a round held the state of every rule, and hanging up threw that away. Now each part keeps its own in a `perLink`, whose slot starts afresh when it is asked about a new link. So a lower part never has to tell a higher one that a link has closed.

No other design was built.

**Is it the same client?** The pass before, two runs were compared, and the scheduler made some differ. This time the old session ran in lockstep inside the new one.
It was given each step's input and the answers that the new one had got. Every dial, message, close, call of the queue, status and wake time had to be equal.

| driver | steps, at least | differences |
| --- | ---: | ---: |
| the tests of `client` and `client/live` | 133,000 | 0 |
| 300 schedules of the simulation | 86,000 | 0 |
| 1,000 seeds of random hostile servers and clock jumps | 3,657,000 | 0 |

The random servers reached all but three statements of the package. Five faults planted in the new session were each caught. The harness needs both versions, and is not kept.

The search for checks found four more than before. One of them had no test: a server that does not know the client is not followed.

## The server in parts

The server is a set of parts whose use of each other runs one way. One type, `seatedServer`, builds and starts them, and no part refers to it.

**The problem.** One struct had methods in twenty files. Counting an arrow wherever a file uses a name that another declares (go/types, without tests), all 117 arrows between the 23 files lay on a cycle. The operator's commands linked the whole server, and CometBFT with it, to read its settings and status.

**What was done.** A part with a narrow interface became a package: `homedir`, `health`, `datadir`, `monitor`, `replica` and `clientport`. The peer handler, moves, the handover of eras, and the web and private ports each got a type, and stayed in `server`. They are small, and would each have exported nearly all that they have. `server` now has 39 arrows between 18 files, and `clientport` 20 between 10. None lies on a cycle.

**The cost.** About 800 more lines: imports, wrapped lines, and each part's list of what it needs.

**What still runs in a circle** is the running system. The log applies blocks to the replica, the replica tells the rounds, and the rounds submit to the log. So the replica is told of the rounds after both are built, as it was before.

No other layout was built, and speed was not measured.

## One mechanism for votes

Votes on newsrooms, removals and changes share one generic type, `pendingVotes`, and all four kinds of vote are cast through one
function, `voter.cast`. That saved no lines: the ledger grew by 14, and the operators' commands by 8. We kept it because each rule is now stated once.

**The problem.** Casting, refusing a repeated or expired vote, counting to five, listing and encoding were written three times in the ledger.
Sending a vote and waiting for it were written four times in `operator`.

**A wrong guess.** We expected to save about 130 lines. The copies were short. A generic type needs its own declarations and comments, and two methods on each kind of vote.

**What stayed apart.**
- A vote to void a round is one bit in that round, with no expiry and no limit. In the ledger it shares only the test for five.
- Each kind keeps its own limit on pending votes. The messages differ, and for newsrooms another refusal comes between the shared ones and the limit.
- A vote for a change stops waiting when the era changes, and has its own message for that.

**The check.** A throw-away test ran the old and the new ledger side by side over 19,400 random blocks and 129 changes of era. It compared each statement's bytes
and refusal, and after each block the lists and the snapshot. Every refusal of every kind of vote occurred. It also restored 58,200 damaged snapshots: both ledgers refused 17,578, and agreed on the
rest, also after one more block. There was no difference. With a planted change to the order of the lists, the test failed.

## Did it cost anything?

**We found no cost in a steady round, but the median of `bench` is 14% worse.** These runs alternated on one machine.

| `bench` | 8602c57, before | 860fb65, after |
| --- | --- | --- |
| a server's CPU a round, s | 6.97, 6.80, 6.88 | 6.93, **10.85**, **7.83** |
| a client's upload a round, KB | 3.19, 3.19, 3.19 | 3.19, **4.27**, **4.52** |
| the slowest 1% of waits, s | 50.9, 51.2, 50.9 | 50.9, 51.8, 51.0 |

In the run of 10.85 s the host withheld 727 s of CPU from the machine. The extra upload has another cause, which shows in round 4 alone: there every client deals its roots again.
An era opens as soon as five servers have sealing keys, so the first terms can lack the other two. Those keys come in round 4's, which is the first round that `bench` measures.

That race is not new, but it may be lost more often now: in 5 of 8 small runs, against 2 of 8 before. We did not find out whether that is chance. It costs each client one large upload at a founding.
In two more pairs of runs, rounds 5 to 11 had the same bytes and about the same CPU in both builds. Our first guess was the change of keys in every tenth round, and was wrong.

*siege-whole* left out 103 submissions at 7699c83 and 27 at 8602c57, beside three faulty servers. That was chance: three more pairs gave 84, 111 and 197 at 860fb65, against 165, 101 and 105.
