# Keeping and repairing millions of dealings

**Result.** A dealing takes 600 bytes of memory, where it took 1,600. A million are repaired in 26 s, and two liars do not slow that. What is admitted, and what a seized disk or memory opens, did not change.

With visits of six minutes and 500,000 present, 5,000,000 dealings stand, and nine in ten of their clients have left. By calculation that was 8 GB, and a repair of half an hour.

## Keeping them

This is `BenchmarkRoots` in `datadir`, with a real disk, on five cores of a Zen 5 machine whose load was about 200. The first two columns were run by turns.

| | 1,000,000, before | 1,000,000, after | 5,000,000, after | roofline for 1,000,000 |
| --- | --- | --- | --- | --- |
| memory, bytes each | 1,603 | 602 | 596 | 480 of roots |
| stepping, at a publication | 1.09, 0.99, 1.05 s | 0.38, 0.38, 0.54 | 2.1 | 0.16, at 500 cycles a step |
| rewriting a tenth, at a publication | 0.99, 0.88, 0.89 s | 0.45, 0.41, 0.54 | 2.7 | 57 MB written, and as much overwritten |
| one collection of garbage, CPU | 0.30, 0.36, 0.42 s | 0.01, 0.02, 0.01 | 0.10 | |
| loading, from the system's cache | 4.3, 4.0, 3.7 s | 1.2, 1.1, 1.2 | 6.3 | reading 0.57 GB |

Each row has one main cause.

- **Memory and rewriting: no end is kept.** Ends served only to let a peer check a repair. But any three servers have all 21 roots, so they can make the ends again, and the hash shows whether they did.
  A repair needed three truthful peers already, since two lack their own pair's root.
- **Stepping:** roots now get into the lanes of AVX-512 by three shuffles. Go's loops had cost two steps, so single steps went without.
- **Garbage:** entries lie in pages of 32, and the index maps four bytes to four. There are 16 shards, and a long job holds one for 512 dealings.
- **Loading:** a file has about 19 MB at most, and four are read at once. One file could have had everything. The files that a repair leaves grow old over several rounds.

| option, by calculation | bytes | why not |
| --- | --- | --- |
| keep the six ends that a server cannot make | 780 | This was my first plan. It names a liar from one reply |
| keep key and ends on disk | 560 | a random read for each dealing that a peer asks for |
| end a dealing after 20 rounds without a claim | a quarter as many dealings | It changes admission, in the ledger and in clients. It is the next step if 3 GB is too much |
| step only the dealings that are used | | memory would open published rounds |

## Repairing them

This is `BenchmarkRepair` in `round`: a round trip of 150 ms, no TLS and no disk. The peers share the requester's five busy cores. Each time includes a pause of 1 s.

| | before | after |
| --- | --- | --- |
| 50,000, by turns | 18.9, 18.7, 18.7 s | 2.6, 2.3, 2.3 |
| 1,000,000, once | 360 s, by calculation | 26.4, with 84 s of CPU for all servers |
| the same, when two peers spoil a root in each request | | 23.9 |
| the same, when two are silent | | 26.3 |

5,000,000 were not run. At that rate they take 130 s. With eight cores of its own a server would be bound by its peers' one core each, to 60 s, or by its link: 7.9 GB come in.
A publication also compares the store with the ledger, which took 1.0 s for a million, in short turns.

- A request has 4,096 hashes, and eight are under way. Replies come in pieces of 128, so that a slow link still shows progress.
- Buckets that wait for a slot share one request, and standing dealings queue behind them, the newest first.
- A reply has 527 bytes for a dealing, where it had 1,069. But the peer now steps five chains to their ends, for three dealings at once: 12 µs a dealing. The requester takes 34 µs (`BenchmarkStore`, 110 steps; the rooflines are 6 and 18).
- A peer that falls short is ranked as if it had taken the whole attempt. Before, a liar that answered at once with nothing was always asked first.
- A requester can keep one core of a peer busy, until it has used what it saved up. After that it gets 20,000 a second, which is a quarter of a core.

A liar is now named only once the dealing is complete. The review pointed out that two liars and two honest peers are then four who have spoken. So an attempt that completes any dealing is not settled, and a long request gets a longer grace.

Asking five peers at once would need no ranking, and liars could not slow it at all. It costs two thirds more bytes in every repair, and was not built.

One drill had 6,000 clients, periods of 15 s, 150 ms, and a server wiped beside a liar. It named the liar, and served 22 s after its start.
A time limit ended that drill before its checker ran. Its dropout of 30% was also too sudden, so the rule on fallen crowds aborted the first three rounds.
