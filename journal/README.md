# The journal

Why Lanternwall is as it is, and what failed on the way. For the system as it is now, see [the protocol](../docs/protocol.md) and
[the benchmarks](../docs/benchmarks.md). Each file here is about one decision. Single bugs have [a folder of their own](bugs/README.md), and [one page](outcomes.md) says what became of each since 77fa7de7.

## The story

1. **[Whole tables](whole-tables.md).** Every client sent an encrypted table with room for all posts. The hard part was [finding a client who sends noise](defence.md). It worked, at 300 KB a round, and [filled the servers' links](full-links.md).
2. **[Factored tables](factored-tables.md).** A client's table is a product of two short factors. So it sends those, and the servers multiply.
3. **Phones and operators.** Small uploads let the client [run in a browser](browser.md). Operators could [found a federation on one call](founding.md), and [replace a server](changing-servers.md).
4. **[The bugs](bugs/README.md).** A review found 48, and mending them brought many more to light. Some could fork the bulletin, or name a sender.
5. **[Narrow claims](narrow-claims.md).** Every client fills one small table, and the servers widen it only when it overflows.
6. **[Dealings](dealings.md) and [batches](batches.md).** A client deals its secrets once an hour, and servers pass claims on in bulk.
7. **[Fronts](fronts.md) and [a larger ledger](five-million.md).** An operator can spread its clients over many machines.
8. **[Long rounds](long-rounds.md).** A round can last a day, so a member need not stay connected.

Start with [the defence](defence.md): most of the rest follows from it.

## The decisions

### The tables

| file | the decision | the result |
| --- | --- | --- |
| [defence.md](defence.md) | How to find a client who sends noise | Proofs on secret shares, tested a bucket at a time. One culprit in 50,000 costs under 0.1 s of CPU |
| [whole-tables.md](whole-tables.md) | The first design's pad, decoder, size and arithmetic | Ring-LWE, and a decoder in two steps. It works, at 283 KB a client and round |
| [rescue.md](rescue.md) | How to keep members from jamming a whole table | Read such a round from its factors |
| [thinning.md](thinning.md) | Who can still abort rounds or thin the crowd | A list, with what is mended and what is proved |
| [late-close.md](late-close.md) | Whether an overloaded server can close late | Only in part, and it is not built |
| [full-links.md](full-links.md) | What to do when whole tables fill the servers' links | Rules that took a round on slow links from 32 s to 1.5 s, and are no cure |
| [pulled-fragments.md](pulled-fragments.md) | How whole tables travel between servers | Each server pulls its own fragments |
| [factored-tables.md](factored-tables.md) | Sending only a table's two factors | A sixtieth of the bytes, and two fifths of a server's CPU. It is the default |
| [narrow-claims.md](narrow-claims.md) | One small table for every crowd, which the servers widen | A claim of 600 bytes, and 9 to 14 µs of arithmetic for each client |
| [narrow-kernels.md](narrow-kernels.md) | The inner loops of that arithmetic | Paths for GFNI and AVX2, within about a quarter of their rooflines |
| [narrow-reveals.md](narrow-reveals.md) | How large product shares travel, and when a check begins | They are pulled, in a window. A check runs only when it is needed |
| [fast-widening.md](fast-widening.md) | Why a large widening was slow beside a liar, and what link a flood needs | Hashes go to the log three windows ahead. In a model that halves the time |

### From a client to a round

| file | the decision | the result |
| --- | --- | --- |
| [sealing.md](sealing.md) | How a client's secrets reach the servers, and are erased | Sealed once in ten rounds, until dealings replaced that |
| [dealings.md](dealings.md) | How often a client sends its secrets | Once an hour. In between it sends MACs |
| [uploading.md](uploading.md) | Where a client uploads, and when it tries elsewhere | Once, through an entry. Sending directly and a later cut-off were built, and lost |
| [client-timetable.md](client-timetable.md) | When a client tries which server | One timetable, which only five receipts end |
| [batches.md](batches.md) | How claims reach the other servers, and when a round closes | They are fetched in batches, by hash. [A table](batches-tests.md) has the tests that changed |
| [rosters.md](rosters.md) | What the log carries for each client | About 15 bytes, where it carried 253 |
| [attendance.md](attendance.md) | How a client without receipts learns its fate | From a signed Merkle tree |
| [long-rounds.md](long-rounds.md) | How a member can take part without staying | A round of up to a day, and a visit of under 3 s |
| [fronts.md](fronts.md) | How one operator holds more clients than a process can | Fronts hold the connections, and pass uploads up one link |
| [fronts-keys-and-ports.md](fronts-keys-and-ports.md) | What a front may know, and how clients find it | A key that its server certifies, on the server's ports and name |

### The log and the servers

| file | the decision | the result |
| --- | --- | --- |
| [ordering.md](ordering.md) | How seven servers agree on one log | CometBFT's consensus without its node, and five added rules, so that two liars can only slow it |
| [ledger.md](ledger.md) | What the servers work out from that log | Replays change nothing, a stall aborts its round, and members' numbers are lent |
| [narrow-ledger.md](narrow-ledger.md) | When terms are made, now that a flood can make a round late | When the round two before is final |
| [five-million.md](five-million.md) | How the ledger holds millions of members | Room for 10 million numbers, in a third of the memory |
| [many-machines.md](many-machines.md) | Whether 500,000 clients can be in a round | Yes, with two fixes. A burst beside a liar still breaks promise 3 |
| [millions-of-dealings.md](millions-of-dealings.md) | What a server keeps of each dealing | Only its roots. It repairs thousands at once |
| [round.md](round.md) | The shape of a server's round | One pure package, which a seeded simulation runs as it is shipped |
| [void.md](void.md) | How to end a round that cannot be opened | Five operators void it, and the log prevents a fork. Each round takes 0.3 s longer |
| [budgets.md](budgets.md) | How much a stranger, a member or a liar can cost | Every way in has a budget. [The threat model](../docs/threat-model.md#what-each-input-can-cost) has the figures |
| [idle-gossip.md](idle-gossip.md) | What an idle server spends | Gossip rests between blocks. The target is still missed |
| [server-speed.md](server-speed.md) | Where a server's CPU, memory and links go | A dealing costs about half of what it did. The idle log is now the largest part |

### Sources, newsrooms and readers

| file | the decision | the result |
| --- | --- | --- |
| [outbox.md](outbox.md) | How to queue, retry, cancel and settle a post unseen | Traffic and writes are the same with a post and without |
| [client-costs.md](client-costs.md) | What a client's bytes, memory and CPU are for | About 1.5 KB in a round without a dealing, and half the memory. Some targets are missed |
| [browser.md](browser.md) | How a phone can take part | The same Go client, as 1.9 MB of WebAssembly |
| [extension.md](extension.md) | How a browser stays in the crowd with no tab | The same client runs in a background page |
| [packaged-page.md](packaged-page.md) | How a release gets the client for browsers | It carries it |
| [door.md](door.md) | How any reader can join | From a newsroom's stock of invitations, up to a daily limit |
| [records.md](records.md) | How rounds are published, read and withheld | A transparency log. A round verifies offline, even with a post erased |
| [desk.md](desk.md) | Which engine a journalist's desk searches with | SQLite's FTS5, with pairs of words |

### Operators

| file | the decision | the result |
| --- | --- | --- |
| [founding.md](founding.md) | How seven organisations set up, with no dealer | One call and one fingerprint: 24 commands in place of 39 |
| [changing-servers.md](changing-servers.md) | How a server moves, or is replaced | Each signs its own addresses. Five can replace one, usually for one idle period |
| [upgrading.md](upgrading.md) | How to change the rules without keeping the old ones | The old program ends its era, and the new one begins the next |

### The code and its tests

| file | the decision | the result |
| --- | --- | --- |
| [structure.md](structure.md) | How much code a source must trust | A small program of its own, a pure session, and parts whose use of each other runs one way |
| [names.md](names.md) | Which words the code and the protocol use | The usual terms of Go and cryptography. Users keep their everyday words |
| [ci.md](ci.md) | How to keep tests from starving each other | Each check in real time books its own processors |
| [testing.md](testing.md) | How to know that a test can fail | Drills under one checker, traitors, each defence taken out in turn, and five hostile readings |
| [outside.md](outside.md) | Whether the promises hold for someone who did not write the code | Five faults were found and mended. On thin links, censors can still cost a client a round |
| [baseline.md](baseline.md) | What later versions are measured against | Commit 22d7d86, where a client's traffic was 381 KB a round |
| [earlier-benchmarks.md](earlier-benchmarks.md) | What 50,000 clients cost before dealings and batches | 7.8 KB a client, and 23 s of a server's CPU, in each round |
| [measured-at-full-size.md](measured-at-full-size.md) | What dealings and batches cost with 50,000 clients | The targets for a client's bytes and a round's time were met. Those for CPU, memory and receipts were missed |

## Checks and other notes

- [attacking-the-programs.md](attacking-the-programs.md) searches real logs and disks for addresses and old secrets, and tries a stolen front.
- [traps.md](traps.md) lists each attack on the obvious build, its test, and how that failed without the defence.
- [reasons-in-a-round.md](reasons-in-a-round.md) says why each small rule of a round is as it is.
- [repeated-checks.md](repeated-checks.md) has each run of the check of promises since the review, and what broke.
- [promises-after-the-start-rule.md](promises-after-the-start-rule.md) has that check for the start rule and narrow claims.
- [changed-tests.md](changed-tests.md) has a second reader's verdict on each test that changed with those bugs' fixes.
- [scenarios.md](scenarios.md) maps the protocol's invariants to tests that name no message, and [flaky-tests.md](flaky-tests.md) says why some tests failed by chance.
- [suspicions.md](suspicions.md) has what the review and the testers only suspected, and what came of each.
- [cometbft-report.md](cometbft-report.md) is a draft, not yet sent, of what we found in CometBFT, for its maintainers.
- [next.md](next.md) says what we would do next about replies to a source, longer posts, enrolment that a newsroom cannot link to a client, and attacks that watch who is present.

## How to read a file

The commits between 77fa7de7 and 53e2710c were not kept one by one. So some that these files and the benchmarks name, such as eae0279, are not in the history.

It gives the result first, and then the problem, the options with their numbers, the choice, and the mistakes.
Its "now" and its figures are of that moment, mostly on a shared and busy machine. Where two files disagree, the newer holds.

Names are those of their time too. Many have since [changed](names.md), `lanternwall drill` is now `lanternwall-drill`, and older sections say "table" for a whole table.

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
