# Ordering: CometBFT's consensus, without its node

**Problem.** Seven servers need one log that survives two liars, and a server must rejoin it unaided from an empty disk, an old one, or a
full one. Earlier trials of the stock CometBFT v0.40.1 node showed that its consensus holds up and that almost everything around it does
not fit. State sync wants RPC servers and a pasted hash. Block sync believes any peer's height. An old disk counts as caught up. A crash
just after a restore panics the next start. Redialling gives up. At round trip 0 it made 26 blocks a second on 42% of a core for each
node, and its write-ahead log grew to a gibibyte.

## The choice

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

## Figures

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

## What was tried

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

## Limits that remain

- The timeouts and the gossip described here let two liars stop the log. That was [found and mended later](split-lock.md).
- A wiped server that the others cannot do without may contradict its lost vote. It counts among the two faulty for that block.
- With fewer than three servers that still hold a snapshot, the others wait, and say so. They do not start a second history unless five lose
  their disks while the other two are out of reach.
- A hostile proposer can fill its blocks with a megabyte of garbage, or propose just in time. It costs disk (under 1 GB) and half a second a turn.
- A hostile peer can make us write 16 MB/s to the write-ahead log. It is trimmed at the next block; for stalls, see [the review](review-ordering.md).
- Each engine leaves two idle goroutines in CometBFT's file code, which also catches SIGHUP.
- Not measured: packet loss, narrow links, and megabyte blocks over a cold TCP connection, where the first proposals may time out.
