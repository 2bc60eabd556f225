# The journal

Why Lanternwall is as it is, and what failed on the way. For the system as it is now, see [the protocol](../docs/protocol.md) and
[the benchmarks](../docs/benchmarks.md).

## The story

Today 50,000 clients can each send 4.7 KB a round, and seven servers publish the posts without learning who sent which. It took four steps.

**1. Whole tables.** In the first design every client sent an encrypted table with room for everybody's posts. The servers added the tables up, and
decrypted only the sum. The hard part was [finding a client who sends noise](defence.md), without exposing anyone else. It worked, but a client sent nearly 300 KB a
round, which is 0.8 GB a day. The first run with 50,000 clients [filled the servers' links and collapsed](full-links.md). Colluders could also
jam parts of the table, and so delay other people's posts.

**2. Two holes closed.** Hostile readings found two flaws that all our tests had missed. Two lying servers could
[stop the bulletin](split-lock.md) for as long as they liked. Now they can only slow it. And a newsroom could [send its members through its own relays](addresses.md), and watch
or block them. Now each server signs its own addresses. The first flaw also showed that [an outage could leave a round with a tiny crowd](stalls.md). Such a round is now cancelled.

**3. Factored tables.** One client's table is nearly all zeros. It is only a product: the cells that the client picks, times its text. So a client now sends those
two factors, and [the servers multiply](factored-arithmetic.md). The idea is from Blinder, which needs nine servers to survive two liars.
[A check of our own](factored-reveal.md) makes seven enough. Nobody can choose cells any more, so nobody can jam them. Then we
[stopped sending every post to every client](download.md), and [sent the secrets once in ten rounds](ratchet.md). That gave the 4.7 KB. Factored tables are the default, and a federation can still choose whole ones.

**4. Phones and operators.** With uploads that small, [the client could run in a browser](browser.md), though we have not yet measured a real phone. Its page
[lets a source wait for a crowd, or cancel](page.md). Operators can [found a federation on one call](setting-up.md), [replace a server](succession.md),
[remove a member](members.md), and [withhold a post](withholding.md) from their own copy.

Nobody outside the project has reviewed any of it. [The last page](next.md) says what we would do next.

## How to read it

Each file is about one decision: the problem, the options with their numbers, the choice, and the mistakes. It was written with the code. So its figures are from that
moment, mostly on a shared and busy machine. **Older files say "table" for a whole table.** Commands and paths are as they were then: `lanternwall drill` is now `lanternwall-drill`.

| name | what it means |
| --- | --- |
| a drill | A run of real servers and clients under faults. A *checker* then holds what the clients saw against the promises |
| `smoke`, `bench`, `full`, `surge`… | [Workloads](../drill/README.md): files that each describe a drill. `bench` has 10,000 clients, and `full` has 50,000, which we call *full size* |
| swarm, keeper | In a drill, a process that runs many clients, and one that runs a server and causes its faults |
| traitor, liar, censor | A hostile server. A censor drops clients' uploads |
| trap | An attack that works on the obvious design. Each has a test. The test *bites* if it fails when the defence is taken out |
| review, hostile reading | An attempt to break the code by a reader who had not written it. All were made inside the project, as was the *outside* checker, which was written from the documents alone |
| 22d7d86 and the like | Commits. That one is [the baseline](baseline.md) |
| p50, p99 | The median, and the value that only the slowest 1% exceed |

[The glossary](../docs/glossary.md) has the protocol's own words.

## The first decision

[**The defence against bad clients.**](defence.md) One malformed table turns the sum of 50,000 into noise, and encryption hides who sent it.
Decrypting halves to find the culprit would expose the honest, blame rounds lose a round each time, and public proofs cost too much.
We chose proofs on secret shares, tested a bucket at a time before anything is opened. Most of the rest follows from that.

## The cryptography

| | the question |
| --- | --- |
| [search.md](search.md) | How to find the culprit in a bucket that fails |
| [decoder.md](decoder.md) | Tags and then a linear system, or plain peeling in a larger table? Both were built |
| [pad.md](pad.md) | Which key-homomorphic pad, with which parameters, and how sure we are of them |
| [submissions.md](submissions.md) | What a header binds, and what a submission costs |
| [ratchet.md](ratchet.md) | How seeds came to be sent once in ten rounds, and where a client's CPU goes |
| [sealing.md](sealing.md) | How to seal once for ten rounds, and what a seized client's memory really held |
| [arithmetic.md](arithmetic.md) | Where assembly was worth it |
| [factored-arithmetic.md](factored-arithmetic.md) | What a server keeps and computes when tables are factored, and a patent |
| [factored-reveal.md](factored-reveal.md) | How seven servers open a product although two lie, and when each takes part in a check |

## The servers

| | the question |
| --- | --- |
| [ordering.md](ordering.md) | Why CometBFT's consensus, without its node |
| [members.md](members.md) | How members expire and come back, and when a number is safe to lend again |
| [ledger.md](ledger.md) | How to keep a hostile proposer from doing harm |
| [stalls.md](stalls.md) | How to keep an outage from leaving a round with a tenth of its crowd |
| [void.md](void.md) | How five operators end a round that cannot be opened, without a fork |
| [budgets.md](budgets.md) | How much a stranger, a member or a liar can cost, and how each limit was chosen |
| [terms.md](terms.md) | When a whole table grows and shrinks |
| [factored-ledger.md](factored-ledger.md) | The width of a factored table, the servers' own seeds, and the order of their hashes |
| [server.md](server.md) | How one path serves for starting, restarting and catching up |
| [damage.md](damage.md) | How to tell a damaged disk from a power cut, and the one bit that cost a whole spool |
| [records.md](records.md) | How rounds become a transparency log |
| [operators.md](operators.md) | How seven organisations form a federation with no dealer |
| [setting-up.md](setting-up.md) | A ceremony without files, and HTTPS without a proxy |
| [releases.md](releases.md) | How to show that a build repeats, and upgrade seven servers without a pause |
| [addresses.md](addresses.md) | How a server can move, without letting anyone else say where it is |
| [withholding.md](withholding.md) | Erasing one post from one server, without giving two a way to censor |
| [succession.md](succession.md) | How a server is replaced without a new bulletin, and what its old keys can still do |

## Clients and readers

| | the question |
| --- | --- |
| [outbox.md](outbox.md) | How to keep a client's queue out of everything that can be seen |
| [page.md](page.md) | How to cancel or hold a post without that showing, and what a frightened person's page may say |
| [download.md](download.md) | How a client learns the fate of its post from 3 KB a round, and what one cut-off for all costs |
| [holdings.md](holdings.md) | Bitmaps for holdings and a later cut-off: 6 s off every wait, but missed rounds, so we kept neither |
| [browser.md](browser.md) | How the same client fits in 2 MB of WebAssembly, and keeps time in a hidden tab |
| [failover.md](failover.md) | When to give up on a server, if 50,000 others will do the same |
| [entry-or-direct.md](entry-or-direct.md) | One upload through an entry, or seven parts sent directly? Both were built |
| [reading.md](reading.md) | How to read from servers that may lie, and serve readers who may be hostile |

## Reading it

| | the question |
| --- | --- |
| [structure.md](structure.md) | How much a source must trust, and how to rewrite a client without changing what it does |
| [round.md](round.md) | How to let a simulation choose the order of everything, and keep the code in straight lines |
| [merging.md](merging.md) | One coder and one file format in place of five, which saved no lines, and the loops that only look alike |

## Trying to break it

| | |
| --- | --- |
| [review-protocol.md](review-protocol.md) | A hostile reading of the code, and the privacy leak that it found in the design |
| [review-ordering.md](review-ordering.md) | A hostile reading of the log and the ledger: twin blocks, forgotten votes, and enrolling another's key |
| [split-lock.md](split-lock.md) | Two servers could stop the log by hiding locks. Why, and why longer timeouts were not enough |
| [cometbft-report.md](cometbft-report.md) | A draft, not yet sent, of what we found in CometBFT, for its maintainers |
| [review-factored.md](review-factored.md) | A hostile reading of factored tables, the short download and the rule for stalls: the algebra held, and old rounds could fill a server's memory |
| [review-cryptography.md](review-cryptography.md) | A hostile reading of the cryptography: the algebra held, and erasure did not |
| [review-outside.md](review-outside.md) | A hostile reading of the newest code: one founder could take over a federation, and a list of every place where outside bytes come in |
| [traitors.md](traitors.md) | Two colluding servers against the real system, the three things that they broke, and the test of privacy |
| [bites.md](bites.md) | Each attack on factored tables, played with its defence taken out |
| [outside.md](outside.md) | A second checker, harder workloads and a black-box test, written from the documents alone |
| [new-user.md](new-user.md) | The guides followed from a fresh clone, and a damaged archive that nobody was told of |
| [gaps.md](gaps.md) | Claims that no test backed, and the tests and drills that now do |
| [checks.md](checks.md) | Remove any one check: does a test fail? At first, more often not |
| [simulation.md](simulation.md) | The real round and client rules under seeded schedules, and whether the checks can fail |
| [traps.md](traps.md) | Each attack on the obvious build, its test, and how that failed without the defence |

## Measuring

| | |
| --- | --- |
| [drill.md](drill.md) | How one drill runs on a laptop or on many machines, with no coordinator |
| [full-links.md](full-links.md) | The first run at full size collapsed. Why, two fixes that were not enough, and one that went too far |
| [straggler.md](straggler.md) | One server's link was a little slower, and a round took 30 s |
| [late-or-missing.md](late-or-missing.md) | Three slow links spent all their time repairing what was on its way |
| [two-kinds.md](two-kinds.md) | The two kinds of table side by side, and why factored is the default |
| [full-size.md](full-size.md) | The first runs at full size, all with whole tables |
| [server-cost.md](server-cost.md) | Where a server's CPU and memory go, and the target that we missed |
| [ci.md](ci.md) | Which checks and drills can share a machine |
| [baseline.md](baseline.md) | The commit against which later versions are measured, and its figures |

## Last

[**What we would do next**](next.md) about replies to a source, longer posts, enrolment that a newsroom cannot link to a client, and attacks that watch who is present.
