# A client's bytes, memory and CPU

| | before (e9bcffa6) | after | wanted |
| --- | ---: | ---: | ---: |
| staying: bytes a round, and those up | 1,623, 880 | 1,535, 860 | 1,600, 870 |
| dropping out of every tenth round | 2,001 | 1,898 | |
| coming back after half an hour, up to the first receipts | 34.7 KB | **33.6 KB** | 31 KB |
| coming back before the sealing keys have changed | | 24.3 KB | |
| 8% churn and 10% dropouts, in rounds without faults | 4.6 KB | 3.7 KB | |
| the same over the whole run, with a liar and a killed server | 4.5 KB | **4.5** and 3.8 KB | 4 KB |
| memory in a swarm | 370 KB | **190 KB** | 150 KB |
| CPU a round, with 10% dropouts and 1% churn | not measured alike | **1.6 ms** | 1 ms |

The first four rows are from `TestWhatARoundCostsAClient` and `TestWhatComingBackCostsAClient`: one real client and scripted servers without fronts, counted below TLS.
Their rounds have small numbers. After a week, each round takes 4 bytes more, and each brief that is not chained about 150.
The churn is from drills of 600 clients at a period of 8 s, and the last two rows from one of 2,000 at 12 s. The 370 KB is from a swarm of 5,000. The machine was busy, and each ran once, but for the new code with churn. Its first run had 950 more Statuses than its second, most of them during the faults. We did not find why. Nothing here was measured at 50,000.

## Every byte of a round

| | bytes | of which |
| --- | ---: | --- |
| a bare upload | 704 | the claim 600, seven MACs 56, the salt 16, the dealing's name 4, framing 6, TLS 22 |
| a dealing, once in 105 rounds | 115 | of 12,076: ML-KEM 7,616, roots 3,360, ends 672, X25519 224, tags 112, key and signature 96, less the name |
| the receipts | about 80 | 8 for each server, framing 4, TLS 22 |
| the brief | 470 | five signatures 320, three hashes 96, numbers and times 23, framing 9, TLS 22 |
| the sealing keys, for each dealing | 82 | of 8,571: seven keys 8,512 |
| checks of the clock and of moves | about 90 | 26 handshakes in 1,000 rounds. Of each 3.5 KB, ML-KEM is 2.3 |

Each message is one TLS record already. Framing and numbers are 42 bytes in all, so no encoding can save 3% more. The rest is cryptography.

## What each change gained by itself

| change | staying | coming back |
| --- | ---: | ---: |
| varints, and a chained brief has only the change in each number | 61 | 194 |
| the check for moves leaves out the four servers that are sampled hourly | 24 | |
| the outbox notes which rounds are settled, so their briefs are skipped | | 469 |
| certificates of 104 bytes, with no signature, where they had 178 | 3 | 444 |
| the folder keeps the last sealing keys | | 8,600, if they still hold |

The test has one check for moves in 630 rounds. Over 1,000 rounds that change gains 15. In the drill with churn, the kept keys spared 278 of 510 fetches. They do nothing for a visitor who is away for hours.

Three changes spare a returning client the digests, which are 8 bytes a post: 7 KB in a usual round, and 400 KB after a flood.

- Any conviction used to make it fetch them, since it no longer knew its number. The outbox has always had that number. A client now ignores receipts under any other.
- A round that it had missed, and settled, was settled again.
- A closed tab makes no last write, so it lost its last receipts. They are now in `changes`.

A wrong guess: the test of coming back first showed 25 KB. Its servers never changed their keys. They do now.

Varints also keep the longest brief at 2.6 MB. Room for a million convictions had made it 4.7, and `TestHostileEntriesWasteFewBytes` failed until the limit followed the new encoding.

## Why coming back is not 31 KB

A dealing is 12.8 KB, the keys 8.6, three handshakes 10.4, and briefs and requests the other 1.8. Two of the handshakes only fetch a Status. We built none of these:

| option | would save | why not |
| --- | ---: | --- |
| the entry fetches two peers' signed Statuses, for the client's nonce | 6.7 KB, and 70 bytes a round | **This is the one to build.** It needs a new request between servers, in batches |
| X25519 alone in those two handshakes | 4.5 KB | a later quantum computer would find the member's key beside its address |
| proofs of attendance for the rounds missed, in place of the Statuses | 4 to 6 KB | only after three rounds or fewer, and the client would start with no honest sample of the time |
| TLS resumption | 2.5 KB a handshake | fronts would share a key, and the folder would hold a secret that lasts |
| one ML-KEM ciphertext for seven keys with a common matrix | 5.7 KB | no standard and no library |
| keeping the dealing on disk | 21 KB | a seized folder would open an hour |
| half-aggregating the brief's five signatures | 128 bytes a round | a client could no longer show a server its Head |

## Memory

Clearing the stack after a build takes 128 KB of it. Each client kept that stack. Each collection halved it, and the next round grew it again.
Building and settling now run on a goroutine of their own, whose stack is cleared and freed. Reading likewise leaves the handshake's stack behind.
The sealing keys are dropped once the dealing stands, which saves 9 KB. The outbox is sealed in place, with 18 KB of garbage a round where it made 54. These four were measured only together.

What is left is 70 KB of heap and 20 of stacks. The outbox is 18 KB, TLS's buffers and keys 19, and the session 8. Go's collector doubles the heap.
With `GOGC=40` and one processor the swarm took 169 KB. Package tls keeps a buffer as long as the longest record, which is the keys'. Sending those in seven records would save 8 KB of memory and cost 132 bytes, so we did not.
The swarm now sets the collector to 50%, and takes only its share of the processors. That was not measured here.

## CPU

| | share |
| --- | ---: |
| the brief's five signatures, at 75 µs each on that machine | 25% |
| building, saving and settling | 13% |
| dialling again after a dropout | 11% |
| Go's scheduler | 11% |
| sending and reading | 11% |
| the collector | 5% |

So the cryptography alone is about 0.55 ms. In swarms that each had 32 processors, the scheduler took 23%.
Checking the five signatures as a batch might save 0.15 ms. It would accept a signature that servers refuse in a Head, so we did not.

Two drills of 2,000 clients, at periods of 6 and 8 s, collapsed on three cores that other jobs were using. We took no figure from them but the garbage.

## Tests

`TestAWaitingClientHasOnlySmallStacks`, `TestARestartFetchesOnlyKeysThatItLacks`, `TestTheTwoChecksShareOutTheServers`, `TestReceiptsUnderAnOldNumberDoNotCount` and `TestAVarintHasOneForm` are new.
Two cases of `TestARestartFetchesTheDigestsOfRoundsWithoutAReceipt` wanted the digests of a round that was settled. They now want only the other round's, and two new cases keep that record back and want both.
