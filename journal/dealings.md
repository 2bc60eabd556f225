# Dealings that last an hour

**Result.** A client deals its 21 roots once in about 105 rounds, and MACs each claim in between. A bare upload is 688 bytes, and one with a dealing 12,764.
Apart from the table, a bare claim costs a server about 4 µs, and a dealing about 200 µs. The rules are in [the protocol](../docs/protocol/submissions.md#submissions).

## The problem

Each submission had a signature and 21 seed hashes: 798 bytes beside a claim of 600. Any server's new sealing key made every client deal again, so each did in every tenth round.
A receipt had five signatures and a Merkle path, up to 712 bytes.

## The roofline

Measured on one core of an AMD EPYC, on a machine that others were using. The same benchmark varied by 40%, so each figure is the best of three runs, or of one where marked.
To repeat: `go test -run xxx -bench . -cpu 1 ./internal/{submission,batch,roots}`.

The units, from one run of `BenchmarkPrimitives`: a block of SHA-256 takes 40 ns in a long message, ML-KEM 60 µs either way, X25519 39 µs, signing 20 µs and verifying 46 µs.

| | what it cannot avoid | at those prices | measured |
| --- | --- | ---: | ---: |
| server: opening a batch, for each bare item | 23 blocks: the body's hash, and the claim's | 0.9 µs | 1.1 µs (one run) |
| server: a bare claim's key, MAC, receipt and seeds | 43 blocks, and 0.6 KB from main memory | 1.7 µs | 2.9 µs, among 50,000 dealings |
| server: each dealing, at each publication | 15 blocks, and 1.2 KB rewritten once in ten rounds | 0.6 µs | 1.0 µs, with a disk in memory |
| server: a new dealing | a signature, ML-KEM, X25519, 1,845 blocks | 219 µs | 203 µs |
| client: a bare claim | 180 blocks, and 3.5 µs to clear the stack | 11 µs | 14 µs |
| client: a dealing | 7 ML-KEM, 14 X25519, a signature, 2,760 blocks | 1.1 ms | 1.3 ms |

So a client that stays costs a server about 7 µs a round here, with its share of a dealing. None of the first two rows allocates for an item.
After a change of era, 50,000 dealings cost each server 10 s of CPU. Three quarters of that is in the standard library's public-key code.

### Short hashes

The first build called `sha256.Sum256` for each step. That took 92 ns for one block, where a long message takes 40.
Each of the processor's SHA instructions also waits for the one before. So [a kernel](../internal/submission/hash_amd64.s) now hashes two padded messages side by side.
Old and new ran by turns:

| | the library | the kernel |
| --- | --- | --- |
| checking 15 ends | 165, 169, 202 µs | 68, 73, 47 µs |
| a publication, with 50,000 dealings | 118, 109, 117 ms | 57, 52, 55 ms |
| a bare claim at a server | 4.3, 4.9, 4.4 µs | 3.2, 2.9, 3.4 µs |
| a client's bare claim | 17, 20, 23 µs | 19, 19, 14 µs |

A processor without those instructions uses the library. Not built: sixteen lanes of AVX-512, which could save at most 47 of the 203 µs. Nor verifying signatures in batches,
which accepts some signatures that the single check refuses.

## Choices

- **A dealing's number, first round and life never travel.** The receiver fills them in from the claim, and they are under the hash. That saves 45 bytes, and three checks that nobody can now forget.
- **A roster follows from its body.** So matching is one comparison of hashes, and works after the ledger has dropped the roster.
- **The client keeps the 14 receipts that it may get, and no key.** Its roots step on as soon as the claim is made.
- **Roots are appended to the file of the oldest unpublished round.** A file that is ten rounds old is copied forward and destroyed. A batch's dealings then take one write, and a power cut tears only what was not promised.
  Slots overwritten in place could be torn at all seven servers by one power cut. A file for each first round would make one repair write to 120 files. Neither was built.
- **Pruning does not ask whether the ledger has caught up.** A dealing can come to stand only in its first round. Once that has ended, *does not stand* is final in any ledger that is a prefix of the true one.
- **Repair is at exactly the round asked for.** A first draft let a peer answer at a later round. A liar could then have pushed the repaired roots past the round that needed them.
- **Peers are asked in order of their last reply's time.** Ordering by failures, as the repair of seeds did, never demotes a liar that answers in full, just before it would count as slow.

## What it costs

One copy of a third server's disk now opens up to an hour of later rounds to two liars, and lets them forge bare claims. See [the threat model](../docs/threat-model.md#limits-of-privacy).
A server holds 1.4 KB of memory for each dealing: 70 MB at 50,000. Over half is the public part, which only repair and the files need. It could stay on disk.

## Tests that showed nothing

Each defence was taken out in turn ([the list](traps.md#submissions)). Two tests still passed.
`TestTrapSeizedMemory` passed without clearing the stack. It fails now that the suspect builds on a goroutine that does nothing afterwards.
A test of a slow write paused before the append, where erasing the file does no harm. It now pauses after it.
