# A ledger of five million members

**Result.** The ledger has room for 10,000,000 numbers, and a round for 1,048,576 clients. At 5,000,000 members it takes a third of the memory that it did, and a snapshot
holds up the log for 50 ms. The log carries 9 MB/s, and the ledger checks 17,000 enrolments a second on one core.

All figures are from four cores of a machine that was busy with other work, one to three runs each. Memory there is slow: a random read costs about 250 ns.

## The ledger

`BenchmarkLargeLedger` has 5,000,000 members, of which a random 500,000 are present. "Before" is 63f8e8f3's parent, with only the limit on numbers raised.

| | before | after | floor |
| --- | --- | --- | --- |
| memory, all absent | 1,485 MB | 460 MB | 300 MB, a snapshot's bytes |
| memory, with the crowd and two rounds | 1,540 MB | 575 MB | |
| a snapshot's stall inside the commit | 1.4 to 1.6 s, and then two copies, a hash and a synced write of 338 MB | 42 to 58 ms | 0 |
| writing it, now in the background | | 1.3 to 2.3 s | 0.3 s, to hash it |
| restoring one | 8.0 to 8.1 s | 2.2 to 2.5 s | about 0.5 s, to fill the memory |
| the first ledger of an era | 5.1 to 5.7 s | 1.6 to 1.7 s | the same |
| freezing an era, when no round runs | 1.8 to 2.5 s | 1.4 to 1.5 s | 0.2 s |
| a sweep | 80 to 166 ms | 31 to 41 ms | |
| listing the standing dealings | 233 ms, under the ledger's and the rounds' locks | 180 to 240 ms, in 306 slices, without the rounds' lock | |
| admitting a round | 1.3 to 2.3 s | 1.5 to 1.6 s | 0.5 s, for four random reads a claim |
| one garbage collection | 17 to 24 ms | 9 to 17 ms | |

Once snapshots were streamed, one more run on a quieter machine gave a stall of 31 ms, 0.7 s to write, 1.6 s to restore and 0.6 s to freeze.

What gave each gain:

- **Indexes without keys** take 16 bytes a member, where two maps took about 100. **Admissions and dealings only for the lately present** save 112 more.
- **Pages that are copied when written** let a snapshot share the members. The rounds are still encoded at once. That is the 50 ms, and it spares a deep copy that a new field could miss.
- **Filling an index 64 members at a time,** with their slots fetched first, took a new era from 3.1 s to 1.6 s. A growing index is filled beside the old one, since rebuilding it would stall a block for seconds.
- **What failed:** the same trick for the members that a roster names. It took 1.3 to 2.3 s, against 1.5 to 1.6. My guess is that a roster touches more pages than the TLB holds. It was removed, and never committed.

The heap's target needed no change. The ledger has almost no pointers, so collecting often is cheap.

## Snapshots

- Every 200 blocks, 338 MB would be 490 GB a day. One is now due when the blocks since weigh a sixteenth of the ledger. By calculation that is every 50 minutes when idle, and every two at the peak.
  A quarter would write less, but a restart would replay twelve full rounds, for about 18 s. Under 109,000 members nothing changes.
- A download was one 4 MB request at a time, at 4 MiB/s, and a second whole download began beside it every 500 ms. That is over a minute, and six copies in memory.
  Resetting that timer on progress would let a liar trickle. So a snapshot's hash is now that of its chunks' hashes, and all sources share the chunks. There is no timer.
- A higher rate would be a liar's too, for ever. Only the first burst grows with the ledger.

`TestALargeLedgerOutlastsAWipeARestartAndAnEra -members 5000000 -rush` ran seven real servers in one process, all on those four cores, without delays and with one client. One run:

| | |
| --- | --- |
| 79,968 enrolments, put straight into the log at 5,000 a second, beside empty 2 s rounds | 16.1 s, and no round stalled |
| a wiped server serves, from a snapshot | 8.2 s |
| all seven serve after a restart | 15.3 s |
| a change of era, from the fifth vote | 18.5 s |

Each start includes about 2 s for making the absent members. A client's handshake is not in the first row.

## The log

A dealing takes 46 bytes of roster, and a bare claim 12. In 15 s, 190,000 dealings and 400,000 claims need 0.9 MB/s. If 500,000 deal that is 1.5 MB/s, and 3.1 for a million. Enrolment adds 1.5.
`BenchmarkThroughput` has 150 ms round trips, through relays that do not limit TCP's window:

| scale | all seven | two dead | an urgent statement meanwhile |
| --- | --- | --- | --- |
| 1, as before | 2.7 MB/s | 2.0 MB/s | 0.64 and 0.68 s |
| 4 | 9.1 MB/s | 7.3 MB/s | 0.85 and 0.79 s |

A block takes three delays, so the roofline for 4 MiB is 18 MB/s. Larger blocks for everyone would let two liars fill a small federation's links. So the scale follows the members, and is 1 under 150,000.
An entry's backlog grows with it. Its quota stops at the largest crowd: otherwise a liar could name every absent member, for 230 MB a round. It can still log about 50 MB, at a seventh of each honest block.

## Enrolment

`BenchmarkEnrolment`, a second: 4,700 to 4,900 before, all under the ledger's lock. Batches give 16,700 on one core, and four cores 31,700. The floor is three signatures at 17 to 21 µs each, so one core is there.
The checks now happen when a statement reaches the pool, and a block finds them remembered.

A batch and Go's own check disagree on points of small order, which would split the ledgers. So the ledger uses ZIP 215 for both. An entry keeps Go's stricter check, so no client can get it barred.
A server once slept 2 ms for each enrolment. It now waits only while two full statements of its own are queued.

## The largest round

- A bitmap of 10,000,000 numbers is 1.25 MB. The convicted are now a list, in pieces that the vote names by hash. Pieces count before the vote too, so a server submits all and remembers nothing.
- A record cannot grow with the numbers: a lying server could make a client read 40 MB of convictions. So a round has at most 2²⁰ clients.
  My first design admitted the first to come. Then a million false members could fill a round and leave room for one victim. An overcrowded round is aborted instead.

## Not lifted

- The tally still uses at most 16 workers, and an audit must still end within a period.
- A server keeps roots for every standing dealing, for an hour. If 500,000 are present in six-minute visits all that hour, it has 5,000,000 of them.
- The names of a round take a byte for each number, in the ledger, and four more in its receipts.
- The 16 bits of a table's capacity bind only whole tables, which stop at 7,000.
