# Claims that no test backed

Late on, someone who wrote none of the code took each claim about the system, found the test that was meant to show it, and asked
whether that test could fail. The system was wrong nowhere. The tests were short in these places.

**"Every parser has a fuzz target."** Listing the parsers from the source, and not the targets, found these without one: a peer's answers
when catching up, a piece of a repair, the records inside a round's two spools (only their framing was fuzzed), the private port's status,
requests to the client's page, the stream that `post` reads, files given to `verify`, and a history's lines. Eight targets were added.
They ran for ten minutes, but all at once on two cores and beside a drill, so they got through only 34,000 to 2.4 million inputs each. They found nothing.

**"Paused for longer than its peers keep blocks, also as the fifth server."** The ordering package tested that alone, and `long-pause` with
real processes, but there the sleeper has nine seconds to get level before it is needed. In the drill `sleeper` two others die first.
After 336 s asleep the server was about 2,500 blocks behind. It restored a snapshot, co-signed a round 3.0 s after waking, and served all 95 rounds.
For a moment on waking it had 1,701 files open, against 250 before and 190 after; we take those to be connections that had queued while it slept.

**"Attacks and faults in any combination."** `medley` has every field of a workload and all 13 attacks, and all 14 faults on each of two
servers, many of them at once. No round aborted and the slowest took 1.2 s. It is one combination, with 50 clients, and not all of them.

**Tests that were missing, or could not fail.** Each of the first four was seen to fail with a fault put in.

| claim | test | the fault |
| --- | --- | --- |
| No log, metric or file has a client's address | `TestNothingKeptHasAClientsAddress` | a failed handshake logged its address at the debug level |
| Another version is refused on the wire | `TestAnotherVersionIsRefused` | the agreed protocol was not checked, so a client that named none was served |
| Sealed seeds are masked throughout | `TestEveryBitOfTheSealedSeedsVaries` | the last seed was left in the clear |
| Exclusion outlasts a restart of all servers, and two wipes | `TestWipedFifthServerGetsLevelAndKeepsExclusions` | a conviction excluded nobody |
| A liar is named in the metrics | `TestLiarIsNamed` | none: it asked only that the counter was not 0, which a missing counter satisfies |

`go test ./...` without `-v` drops what a passing package prints, so it did not say that it had skipped the browser. A skipped test now
writes to the terminal itself. In a pipe, on Windows, or when the result comes from the cache, it is still silent.

**"The same traffic and writes with and without a post."** The tests watch above TLS, with a folder in memory, and time by a simulated clock.
So two real client processes were traced once with `strace`, one posting in every round and one never. In 12 rounds both made the same
writes and syncs, of the same sizes, and sent the same numbers of bytes. Differences of microseconds are beyond such a trace, and have not been measured.
