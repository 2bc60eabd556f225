# Ordering: CometBFT's consensus, without its node

**The servers' log runs CometBFT's consensus engine, with our own links, files and catching up.** A server rejoins unaided from an empty, old or full disk. The log's links share the peer port.
At a round trip of 100 ms an urgent entry is applied in 242 ms at the median, or 426 ms under the load of 50,000 clients.

The engine alone was not safe against two liars. They could stop the log for as long as they liked, crash two honest servers, or make one forget its votes. Reviews found each of these, after our tests had missed them.
All are mended, and the longest that two liars have since kept the log without a block is 3.7 s at the usual round trips. [Our report to CometBFT](cometbft-report.md) has not been sent.

- [Why not the stock node](#why-not-the-stock-node)
- [How fast it is](#how-fast-it-is)
- [Four attempts to make it cheaper](#four-attempts-to-make-it-cheaper)
- [What went wrong](#what-went-wrong)
- [Twin blocks, forgotten votes and junk](#twin-blocks-forgotten-votes-and-junk)
- [Two servers could stop the log](#two-servers-could-stop-the-log)
- [One port for the log and the peers](#one-port-for-the-log-and-the-peers)
- [Limits that remain](#limits-that-remain)

## Why not the stock node

Seven servers need one log that survives two liars, and a server must rejoin it unaided from an empty disk, an old one, or a
full one. Earlier trials of the stock CometBFT v0.40.1 node showed that its consensus holds up and that almost everything around it does
not fit. State sync wants RPC servers and a pasted hash. Block sync believes any peer's height. An old disk counts as caught up. A crash
just after a restore panics the next start. Redialling gives up. At round trip 0 it made 26 blocks a second on 42% of a core for each
node, and its write-ahead log grew to a gibibyte.

| | stock node, with a wrapper for each flaw | consensus alone (chosen) |
| --- | --- | --- |
| ours | wrappers round two reactors, the signer and the dialler; a bootstrap; a pool | pool, links, one file format, catching up |
| theirs | also LevelDB, block sync, evidence, mempool, transport, RPC | state machine, gossip, write-ahead log, block checks |
| a failed write | a panic, on whichever goroutine meets it | an error; the write stays queued |
| out of file handles | the accept loop panics | wait and accept again |
| pruning | deletes keys, and does not compact | deletes a file |

I did not build the left column; its figures are from those trials, and its last three rows from reading the source. What decided it was
that we must fetch snapshots over our own channel anyway. Once that exists, fetching blocks the same way is a few dozen lines, and block sync
has no job. The validators never change, so a commit proves a height all by itself, and nobody needs to take the third-highest of what
peers claim. Every failure then has one cure: stop the engine, save, catch up, start another.

The price is that `host.go`, `network.go` and `link.go` fill in wide interfaces only as far as v0.40.1 calls them, and `ticker.go` names
an unexported type through a type parameter. A new version means reading those calls again. The package is about 2,600 lines.

The signer has no file. The engine syncs a vote to its write-ahead log before anyone sees it, so the log already says what was signed.
That saves a synced write for each signature, and the lock and the last signature cannot come from different moments.
(This was wrong about the lock, and the signer now has a file. See [bug 1](bugs/bug-01-restart-fork.md) and [bug 3](bugs/bug-03-long-height.md).)

## How fast it is

`BenchmarkCommit`, 50 samples a cell, all servers in one process, on a machine that other work kept overloaded. Milliseconds from Submit to
Apply of an urgent entry, median / worst. "Load" is 14 KB ten times a second from each server: the holdings of 50,000 clients. The
dead are adjacent proposers.

| round trip | dead | no load | load | sent by a server under load |
| --- | --- | --- | --- | --- |
| 0 | 0 | 38 / 64 | 41 / 92 | 1.9 MB/s |
| 0 | 2 | 38 / 178 | 47 / 193 | 1.2 MB/s |
| 100 | 0 | 242 / 473 | 426 / 525 | 1.8 MB/s |
| 100 | 2 | 249 / 927 | 462 / 963 | 1.2 MB/s |

The stock node, tuned, at round trip 100 and with about 0.4 MB/s of entries, gave 404 / 557 with all up and 621 / 1,773 with two dead. So
under load with all up we are no faster: a block still takes about two and a half round trips, and an entry waits for the one in progress.

Idle, a server makes 2.8 blocks a second, uses 3% of a core and writes 110 KB/s. Under load it writes 2.2 MB/s. Restarted after a second away, it
was level and had committed an entry in 0.1 to 0.5 s.

## Four attempts to make it cheaper

- **Not waiting for an absent proposer.** With two dead at round trip 100, the worst wait was 2,054 ms with plain timeouts, and 637 and 927 in
  two runs without the wait. Kept.
- **Pacing bulk.** The first version (c8d2028) began a block for any entry: 23 blocks a second under load at round trip 0. Letting bulk wait up
  to 100 ms gives 12. Real networks never make blocks that fast, so it costs them nothing.
- **Relaying large blocks late.** Gossip has every server send every block part to every other, and logs each copy. Holding relayed parts for
  400 ms took a server from 6.1 to 1.8 MB/s at the same latency (432 and 426 ms). With the pacing, the benchmark's CPU at round trip 0
  halved. The cost: a proposer that withholds a large block from a server delays that server by 400 ms.
- **Holding the gossip loops while idle** (70f18c9). Twelve goroutines poll a hundred times a second, and I was sure that they were most of the
  idle cost. Parking them changed 31 ms of CPU a second to 30, and in the demo, 109 to 111. The profile is flat: signatures, syncs and
  socket calls, about 9 ms a block. Removed. Both were measured on the overloaded machine, where waking up is cheap.

## What went wrong

- **A catch-up that never closed.** Gossip could serve only the last 12 blocks. In the test with liars, honest answers take 2.5 s, and
  I also waited for the losers of a hedged request to return. By then the server was over 12 behind again, and it fetched, restarted and fell
  behind for up to a minute. The test passed; only its running time gave it away. Now 64 blocks are kept, and nobody waits for losers.
- **Asking only peers that are ahead.** A liar with the freshest report would have been the only one asked, and could have held a
  restart for the 20 s timeout. Found by rereading. Now all are asked, and a single missing block is waited for only a second.
- **A full disk that nobody noticed.** With all seven disks failing at once, one server had already voted, had nothing more to write,
  and went on saying that it was well. A stalled server now tries a one-byte write every two seconds.
- **Three trap tests passed with their defence out.** One forged a byte of the snapshot that the test's app ignores. One used only honest
  proposers, who never choose the weaker rule for the median time. The third gave the wiped server an old *nil* prevote; five nils are a
  majority, which moves the engine on by another path. The hang needs five prevotes with no majority.

`TestChaos` then ran 1,140 random faults (wipes, damaged and torn files, cuts, restarts of all), with exactly five servers up and round
trips from 0 to 120 ms, and never hung or disagreed. It stops engines in the process; it does not kill one or cut real power.

## Twin blocks, forgotten votes and junk

[The reading of the log and the ledger](testing.md#the-log-and-the-ledger) found four faults in this package.

**1. One hostile proposer could crash two honest servers, again at every start.** CometBFT takes blocks with one hash for the same
block. But the hash covers neither the encoding nor the height, round and block ID of the commit inside. So a proposer can give three
honest servers a block and the other two a *twin*. A twin with an extra protobuf field panics the engine when the precommits arrive; one
with a wrong commit round panics it at the fifth prevote. The engine catches the first panic. We then start another, which replays the
write-ahead log and panics outside that guard: the process dies, as it did in the test. If the liars now keep quiet the block is never
decided, so there is nothing to catch up to, and the two would stay dead and the log halted until someone deleted their write-ahead logs.

| option | verdict |
| --- | --- |
| catch the panic in the replay too | the process lives, but never votes again at that height, and leaks a file at each try |
| refuse it in `ProcessProposal` | is not shown the bytes, and a server that prevoted nil still holds the twin |
| put blocks together in the link, and pass on only good ones | needs a second, bounded copy of the engine's part sets for each peer; not built |
| **drop it as the engine puts it together** | ten lines, and works in a replay too |

The only call that the engine makes at that moment is to its logger, so the check hangs on the text of a log message. That is ugly, and
`TestNonCanonicalBlocks` fails if a new version changes it. Each block now costs one more check of a commit, and one more encoding; with all
the fixes here, an urgent entry under load at a round trip of 100 ms took a median of 409 ms, against 398 before (40 entries each). Catching up
took twins too, and now compares the parts' hash (`TestANonCanonicalBlockIsNotTakenWhenCatchingUp`). The fault is in CometBFT v0.40.1's own state
machine, and has not been reported to its maintainers.

**2. Junk could make an honest server forget its votes.** The write-ahead log is our only record of what we have signed. The engine
deletes its beginning once the *folder* holds a gibibyte, and that counted our segments, which hostile servers can swell with full blocks.
Junk does the rest, while a height lasts a few seconds. After an ordinary restart the server had no lock and would sign again: a third
faulty server, which is enough for a fork. The engine now has a folder to itself, and rolled files are moved out of it.
`TestLongHeightKeepsItsVotes` shows the forgetting; we did not build the fork.

**3. A new link bought a new allowance.** The limit on reading was each link's, with a burst of 4 MiB, and nothing limited what we sent.
Limits are now each peer's, both ways. With the fix for 2, a stall under junk would have filled the disk at 32 MB/s, so a peer also gets
only 4 MiB of votes and parts a round, and then a trickle. `TestJunkCannotFillTheDisk`: 25 MB got in at one height. The limit on sending
also ends a busy loop, seen in the source only: a peer that announces a one-bit vote set is sent the same vote without pause.

**4. A block could be taken for saved when it was not.** Kill a server between writing a block and syncing it: the next start reads it
from the page cache and drops that height's votes, and a power cut then loses both. The first flush now syncs the segment. There is no
test, since it needs a real power cut.

Moving the write-ahead log into a subfolder broke the chaos test's helpers, which read one level of the folder. They now walk all of it,
and so tear and damage the same files as before. `App.Check` lost a result that nothing read.

These attacks did not work.

- *Setting the block time* with a stamp 2⁶⁴ ns ahead, which would sort as the present. The median compares whole times.
- *A false snapshot.* It takes three reports, a report cannot name a height twice, and the body is hashed before it is parsed.
- *Raising the tip, or stopping an engine,* by a report. Both take a verified commit, and the second verified blocks.
- *Cutting the write-ahead log short* with a message that is written but cannot be read back. Both ways pass the same validation.

We also listed here *losing a lock in a replay,* because the arrival of entries is not logged. That was wrong: the attack works, and
[forks the log](bugs/bug-01-restart-fork.md). The write-ahead log, its rolled files and the allowance for junk have since been [replaced](bugs/bug-03-long-height.md).

## Two servers could stop the log

We promise progress with any two servers hostile. A later review showed that two could keep the log from deciding for as long as
they liked. We played that attack at a round trip of 40 ms, and got one block in 75 s. No drill had found it, because our traitors lied
in the log's entries and never in its votes. The timeouts had been tuned against servers that crash.

With [five added rules](../docs/protocol/ordering.md#when-an-attempt-fails), the longest time without a block was 3.7 s, over
all 21 pairs and seven strategies. When all is well they cost nothing that we could measure.

### The cause: a lock could stay hidden

A server that sees five prevotes for a block locks on it, and prevotes for nothing else. With two servers silent, one lock that the
proposer does not know of is enough to spoil a round. Tendermint's proof that it ends assumes that such a lock cannot stay hidden.

| the proof assumes | what we had |
| --- | --- |
| the wait after precommits is longer than a round trip | 20 ms |
| a lock comes early enough in that wait to be passed on | CometBFT can lock as the wait ends, however long it is |
| what one honest server receives, all soon receive | a liar's second vote is dropped, unless a peer has claimed a majority for it. Claims went out every 500 ms or more, and only for the peer's round of the moment |
| that goes for the block too | our links hold back another's large block for 400 ms, and CometBFT forgets a block when the round ends |

Reading the source for this turned up two more faults.

- **A commit shown to one server** that lacks the block takes that server out of the voting, and the other four can do nothing. The
  strategy `lone-commit` stopped the old code too.
- **A lock could be lost in a restart.** Claims are not in the write-ahead log, so a replay dropped the second votes that the lock rested
  on. That server was then a third faulty one, which is enough for a fork. `TestALockOutlivesARestart` shows the loss. We did not build the fork.

### Each rule, taken out in turn

The longest time without a block, in runs of 30 s at a round trip of 150 ms, with two liars whose turns are apart. "Stopped" means no block until the run ended.

| | `split-lock` | `late-lock` | `last-lock` | `lone-commit` |
| --- | --- | --- | --- | --- |
| as it was | stopped | | | stopped |
| longer timeouts, and nothing else | 5.1 s | 8.8 s | 9.0 s | stopped |
| all the rules but locking by half time | 1.6 s | 2.7 s | 8.6 s | 1.2 s |
| all but showing majorities of prevotes | stopped | 10.6 s | 1.7 s | 1.8 s |
| all but sending the block with them | 1.7 s | 2.8 s | 1.7 s | 1.5 s |
| all but showing commits | 1.7 s | 1.6 s | 1.6 s | 1.0 s |
| all but counting second votes | 1.7 s | 1.7 s | 1.6 s | 1.8 s |
| **all the rules** | 1.7 s | 1.7 s | 1.6 s | 1.0 s |

`split-lock` is the reviewer's attack. `late-lock` and `last-lock` are the same idea, timed for the new rules. No strategy profits much from
the two rows before the last. Those rules stay because the argument needs them, and each has a scene in `locks_test.go` that fails without it.

Three options were not taken.

- **Claims every 20 ms, and precommitting as soon as five precommits are in.** This was the reviewer's first fix, and cut that attacker
  to 3.4 s. But three quick honest servers and two liars make five precommits, and could cut off a slow honest server in every round,
  however long the timeouts grew. That is reasoning only. Our test links are all equally slow, and on them precommitting at once did no harm (1.9 s).
- **Changing CometBFT,** to log claims and to prevote as the paper does. We would have to keep a fork of the part that we least want to own.
- **A frame of our own for a majority,** in place of sending its votes three times. It would save some bytes in failed rounds, and add a parser.

### What the rules cost

`BenchmarkCommit`, 120 entries a cell, before / after. The two ran side by side on a busy machine, once. CPU is for all the servers together.

| round trip | dead | load | median, ms | worst, ms | KB/s sent by a server | cores |
| --- | --- | --- | --- | --- | --- | --- |
| 0 | 0 | no | 49 / 50 | 83 / 102 | 90 / 96 | 0.48 / 0.53 |
| 0 | 0 | yes | 72 / 76 | 151 / 144 | 1,916 / 1,923 | 1.11 / 1.13 |
| 100 | 0 | no | 266 / 267 | 589 / 678 | 65 / 65 | 0.32 / 0.33 |
| 100 | 0 | yes | 485 / 488 | 708 / 684 | 1,774 / 1,780 | 0.57 / 0.57 |
| 0 | 2 | no | 41 / 38 | 179 / 134 | 58 / 102 | 0.40 / 0.44 |
| 0 | 2 | yes | 69 / 58 | 227 / 167 | 1,237 / 1,343 | 0.72 / 0.82 |
| 100 | 2 | no | 268 / 271 | 957 / 887 | 37 / 52 | 0.22 / 0.24 |
| 100 | 2 | yes | 486 / 470 | 1,021 / 1,010 | 1,193 / 1,204 | 0.34 / 0.36 |

The first row made 6% more blocks a second afterwards, by chance, which is its 6% more bytes. A dead proposer's round takes no longer, because
five prevotes for nothing end it at once. It does send more, since those prevotes are shown like any majority. A liar's round takes
longer than it did: `dawdle` got 1.4 s out of the old timeouts, and gets 1.9 s now.

### The attack in a drill

`deadlock` has three pairs obstruct in turn, for 40 s each. With the rules, all 17 rounds were published, the slowest 3.3 s after its close.
Without them no round came out for 84 s, and again for 54 s, and two were aborted.

The attacker had a fault of its own at first. When it was turned off, the votes that it had swallowed were never sent again, so the old
code stayed stuck for good. It now closes its links at that moment.

## One port for the log and the peers

**The log shares the peer port.** Operators open one port fewer. One listener, one dialler and one set of limits serve all links between servers.

The log and the peer links each listened, dialled, pinned keys and limited handshakes. We built the merger as a trial, and kept it.

| | two ports | one |
| --- | --- | --- |
| ports open to peers; addresses in a route | 2 | 1 |
| unauthenticated connections let in; handshakes a second | 512; 400 | 256; 200 |
| uses of the order key | votes and TLS | votes |
| lines of Go, without tests | | 28 fewer, with the merger of two write buffers; 13 fewer after the fix below |

The guess was 160 lines fewer. `order` lost 47 and the server 23, but `wire` gained 45.

The TLS handshake names the protocol. Each link of the log is still its own TCP connection, and does not count among a peer's 128.

Cards keep `order_address`, because it is signed. New cards repeat the peer address there. An empty field would be tidier, but clients that have not upgraded would refuse it.

**Costs.** Old and new servers cannot link their logs, so all seven must stop for this upgrade. The log can no longer have a route of its own. A server that is catching up now finishes a handshake before it hangs up, so the dialler waits for a first byte before it sends anything.

A federation founded with 7c67781 was stopped and restarted with the new program. It kept its posts and members, old clients went on posting, and servers moved before and after. `upkeep.py` rewrote settings by position, and had to change.

**Not merged:** `LimitReads` counts plain bytes, also under HTTP. `RecordLimiter` counts TLS records when they are announced. They share no logic.

### The merger opened a hole

We had guessed that a flood would only make the log's handshake wait. A hostile reading showed that it could keep the log from linking at all.
A flooded port drops the oldest handshake of the network that has the most. On a port of its own, the log's was the only one from its server.
Now it stood among those of 16 streams that redial five times a second, so the honest server had the most.

| addresses that open 500 silent connections a second in all | the log's dials that succeeded, alone | beside the streams | after the fix |
| ---: | ---: | ---: | ---: |
| 64 | 75 of 75 | **0 of 88** | 70 of 70 |
| 128 | 54 of 54 | **0 of 101** | 48 of 48 |
| 250 | 36 of 36 | not run | 34 of 35 |

The fix is that a server starts no other handshake with a peer during the log's. So the log's is the newest, and the last to be dropped. That costs nothing while the log is linked.
Another fix was tried: one handshake at a time with each peer, besides the log's. It gave 73 of 73 and 51 of 53. But it would make every burst of calls wait in line, flood or no flood.

An independent run of faults found a second slip, which no checker could see. The deadline for a link's first byte was never cleared. An honest link replaces it, but the drill's hostile servers wrap their links.
So every link that they dialled died after 5 s, and their attacks were weaker than meant. It is cleared now.

## Limits that remain

Of the engine and its files:

- A wiped server that the others cannot do without may contradict its lost vote. It counts among the two faulty for that block.
- (Since mended: see [bug 2](bugs/bug-02-second-history.md).) With fewer than three servers that still hold a snapshot, the others wait, and say so. They do not start a second history unless five lose
  their disks while the other two are out of reach.
- A hostile proposer can fill its blocks with a megabyte of garbage, or propose just in time. It costs disk (under 1 GB) and half a second a turn.
- A hostile peer can make us write 16 MB/s to the write-ahead log. It is trimmed at the next block; for stalls, see [the third fault above](#twin-blocks-forgotten-votes-and-junk).
  [The budgets](budgets.md#lying-servers-and-hostile-members) have since limited what junk can cost.
- Each engine leaves two idle goroutines in CometBFT's file code, which also catches SIGHUP.
- Not measured: packet loss, narrow links, and megabyte blocks over a cold TCP connection, where the first proposals may time out.

Of the rules against hidden locks:

- The rules rest on an argument and on our own attackers. Nobody has checked them by machine, or from outside.
- The attackers do not control the network, and all test links are equally slow. At a round trip of 400 ms, two pairs got 4.2 s and 2.7 s.
- A server that holds a commit without its block can be pulled into a later round, if messages are slower than the timeouts allow. It then
  waits to fetch the block, which by calculation adds up to 2 s. We have not seen this happen.
- `engine.settle` writes the engine's lock from outside. It applies CometBFT's own rule, but an auditor should read it first.
- Being named for signing twice does not tell a liar from a server that has lost its disk. No proof is kept for others to check.

[The threat model](../docs/threat-model.md#limits-of-progress) has what remains after the reviews.
