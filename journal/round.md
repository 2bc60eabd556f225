# A server's round

**One server's part in a round is the package `internal/round`. It has no socket, file, lock or clock.** Its tasks wait for state and handle no events, so starting, restarting and catching up are one path.
A second kind of table was added without the round asking which it has. The code did not get smaller, or slower, and a server's peak memory rose by 7%.

**A seeded simulation runs that package as it is shipped,** with seven servers, two liars and their clients. A schedule costs 0.6 to 0.8 core-seconds, and can be replayed.
Its first 4,000 schedules found one fault, in the client, and it catches all 13 faults that we planted.

A server also tells a damaged disk from a power cut, and warns only of the first.

- [One path for starting, restarting and catching up](#one-path-for-starting-restarting-and-catching-up)
- [A package of its own for the round](#a-package-of-its-own-for-the-round)
- [Whole tables leave the round](#whole-tables-leave-the-round)
- [A damaged disk, or only a power cut?](#a-damaged-disk-or-only-a-power-cut)
- [The simulation](#the-simulation)

## One path for starting, restarting and catching up

A server must do the right thing after a kill, a pause, a wiped or rolled-back disk, a jump to a snapshot, and any interleaving of
those with a round's seven openings. Written as handlers of events ("on close, send the coin share; on restart, ask for what you
missed"), each of those is a path of its own, and each path is a place to open something twice, early, or over the wrong set.

**React to state.** Every goroutine waits until the ledger or the round is in the state it needs, and a bell only says "look again".
Nothing handles a restart: a restarted server finds a round closed, or decided, and runs the same straight line in `finish.go`.

**A feed instead of requests for shares.** The alternatives, weighed on paper and not built:

| | latency of a step | after a restart | what a hostile peer can ask |
| --- | --- | --- | --- |
| push each share, and resend on request | half a round trip | needs a "resend step k" request and timers | names a step; must be checked |
| pull each share by long poll | a round trip, as both ends get there together | free | names a step; must be checked |
| **subscribe to the round, once** | half a round trip | free: subscribe again | names only the round |

The feed is appended to by one function, `Open`, called by one package, `tally`. "Only ever for the values that the rules determine"
is then not a check that could be wrong but the absence of any other way.

**The audit is straight-line code, not a state machine.** It blocks in two interface calls. We expected that to cost us the
deterministic simulation; `iter.Pull` runs it as a coroutine, so it did not.

**Files, not a database, for a round's secrets.** A B-tree or log-structured store keeps deleted values in free pages and old levels
for as long as it likes. A round's folder is three files, and deleting it is the erasure.

### Where we departed from the first design

- **Key sums are not written to disk**, only fragment sums. A bucket's key share is 315 KB against its fragment sum's 94 KB, and it
  follows from the seeds, which are on disk before the holding is announced. That is a quarter of the bytes for the same promise.
- **The unsigned record is not written before cosigning.** We looked for a history in which that file would be read, and found none.
  Until some honest server has the co-signed round, nobody has erased anything, so the ledger, the saved sum and the seeds give the same
  record again. Once one has, the others fetch it from that one. This was later reversed: since a round can be [voided](void.md), a server syncs the record before it tells the log.
- **A client always offers its header first**, also to its entry. It costs one round trip and no bytes, leaves one path instead of
  two, and a stalled server is never sent a body.
- **A server votes to close round N only once it has published N−2.** Clients cannot have had N's terms before that, and it keeps the
  ledger from running ahead of the bulletin.
- **A vote to give up is cast only as a block arrives.** With a 4 s period the timer would otherwise fire inside a stall, before the 5 s
  that mark it as one, and the votes would be the first thing committed afterwards.
- **Repair waits 200 ms.** The slowest two servers often see the admission before the forward. Repairing at once would triple the
  traffic of exactly the servers that are behind. On a full link even that is too soon, and [repair now waits longer there](full-links.md#three-slow-links-late-or-missing).

### Bounds on queues and connections

A fixed bound on a peer's forward queue is wrong both ways: small, and a burst (everyone's terms arrive late, so everyone sends at
once) is dropped at all six peers and uploaded again; large, and one paused peer pins 283 KB for each client. The bound is therefore
relative: no queue may be more than 512 longer than the fifth shortest. Two bad peers cannot move that.
The work on full links changed this twice: an entry [keeps a whole round's forwards](full-links.md#third-attempt-a-link-that-cannot-carry-the-round-at-all) for a slow peer, and [leaves unreachable peers out of the count](full-links.md#one-slow-server).

A cap on unauthenticated connections that refuses newcomers lets anyone hold the door with silent sockets. The lobby drops its oldest
stranger instead. That was [not enough either](budgets.md#seats-and-lobbies).

### Tests that do not race the clock

The server's tests stand between each server and the log, and keep votes to close or give up waiting, as a slow network could. A test
then says when a round closes. Fourteen such federations, 98 servers, passed at once under the race detector on a loaded machine.

### What a hostile reading made of it

[The reading of the protocol code](testing.md#the-protocol-code) found one fault here.
**A lost wake-up.** A session sent its status and only then took the bell, so a stall that began in between was not announced until
the next news, which a stall does not bring. The two lines are swapped. There is no test: the window is a few instructions and one write.

It attacked each departure from the design, and the bound on queues.

| departure | attack | result |
| --- | --- | --- |
| key sums not on disk | restart all seven after the verdict, with two silent | holds: three honest holders synced every seed, and repair without fragments needs no more |
| record not written before cosigning | get two different records signed from an old disk | holds: the record is a function of the log and of openings that need five |
| always offer first | answer *admitted* or *closed* falsely | holds: only a receipt ends an attempt |
| close N only after publishing N−2 | deadlock between closing and publishing | holds: N−2 needs nothing from N |
| give up only on a block | starve or hurry the timer as proposer | holds: hurrying blocks does not move the monotonic clock, and two proposers cannot make a 5 s gap |
| repair waits 200 ms | forward late on purpose | costs 200 ms, once for each bucket, in parallel |
| queues bounded by the fifth shortest | read very fast | two peers cannot raise the bound, but they can lower it; see the threat model |

These did not work either.

- *Getting an honest server named in a repair,* with a header that lies about a rebuilt fragment. Such a fragment is not served.
- *Asking for seeds.* The pairs come from the asker's TLS identity, and only admitted submissions are lent.
- *A text share before the verdict,* by restart, snapshot or resubscribing. The feed has one writer, and it waits for the ledger.
- *Erasing too early.* A server erases once it has the co-signed round, which it then serves, or on five servers' word, three of them honest.

## A package of its own for the round

A round was one struct with 68 methods in 14 files of `internal/server`, and its lock was taken in 30 places. Every file knew about fragments.
The simulation could not run it, so it ran a stand-in of 328 lines, which had no holding, repair, voting or erasure.

### Three ways to make it repeatable

| | for | against |
| --- | --- | --- |
| A state machine: events in, actions out | the usual way; trivial to replay | The steps after the close, repair and borrowing are all "do this, wait, do that". Each wait would become a state, and the audit would no longer read like the protocol |
| Keep the goroutines, and test them on a virtual clock | almost no change | Go chooses among goroutines that are ready together, so a seed would not replay |
| **Tasks that take turns, under a scheduler that the caller supplies** | straight lines stay; no locks; a seed fixes the order | one lock for all of a server's rounds; long work must step aside |

Only the last was built. The scheduler has five methods. The real one is 40 lines: the turn is a mutex.

We feared for that one lock at 50,000 clients. It does not show in a profile, because signatures, sums and writes are all done aside.

### What belongs to a kind of table

Our first sketch let a kind own its fragments entirely. But holding, restarts and repair all turn on "have I the rest of this submission?", and each kind would have
written them again. So the round knows that a submission may have a *body*, of which each server holds a *piece*. For factored tables both are empty, and
the same rules give the right answers. For example, a holding is announced again after a restart if it needs no piece.

The interface has six methods for the protocol, and eight for bodies and the links that they fill. A kind without bodies embeds an empty set of the eight.
That is less small than we hoped.

Five loops asked several peers. They are now two functions: `Canvass` makes one attempt that needs several answers, and `pester` asks each peer until told to stop.

### What it cost in lines

| the product's lines, without tests or the drill | |
| --- | --- |
| before the move | 24,667 |
| after it | 25,562 |

We expected it to shrink. Interfaces, their adapters in the server and the scheduler outweigh the locks and loops that went. Merging the coders and the file formats
[saved nothing either](structure.md#merging-what-was-written-several-times).

The server's black-box tests passed unchanged in what they assert, and the test vectors of whole tables kept every byte. A second reader still found two slips. A header lent without a
piece had lost its check for words out of range, and a published round stayed in memory for another period.

### Was it slower?

No. Waits and a server's CPU stayed within the range of the runs before the move. **A server's peak memory rose by 7%**, in every run, and we have not looked for the cause.

An otherwise idle virtual machine of 32 cores ran `bench` at the move (71e74f7) and at its parent (3481bff). They took turns, the parent first, with no warm-up run.
These six are all the runs made. None had a violation, an aborted round or a missed submission.

    go build -o lw ./cmd/lanternwall-drill
    ulimit -n 20000 && ./lw drill/workloads/standard/bench.json --tables whole --out "$(mktemp -d)"

The figures are from `report.json` in that folder. A change in bold is for the worse, and puts the median outside the parent's range.

| | before, 3481bff | after, 71e74f7 | change of the median |
| --- | --- | --- | --- |
| post to published, p50 (s) | 23.06 / 23.06 / 23.19 | 23.10 / 23.09 / 23.07 | +0.1% |
| post to published, p99 (s) | 79.0 / 79.2 / 79.1 | 79.1 / 79.0 / 79.1 | none |
| close to co-signed, p50 (ms) | 177 / 185 / 189 | 194 / 194 / 177 | **+5%** |
| close to co-signed, max (ms) | 232 / 218 / 307 | 219 / 253 / 271 | +9% |
| last byte to receipt, p99 (ms) | 296 / 294 / 387 | 302 / 335 / 302 | +2% |
| server: CPU a round (s) | 12.33 / 12.06 / 14.90 | 12.44 / 11.72 / 13.58 | +1% |
| server: peak memory (MB) | 1,673 / 1,707 / 1,664 | 1,780 / 1,788 / 1,789 | **+7%** |
| server: in a round (MB) | 1,164 / 1,161 / 1,167 | 1,158 / 1,162 / 1,157 | -0.5% |
| server: out a round (MB) | 789 / 784 / 791 | 770 / 785 / 769 | -2% |
| client: up a round (KB) | 282.2 / 282.7 / 282.2 | 282.2 / 282.2 / 282.2 | none |
| client: down a round (KB) | 2.91 / 2.80 / 2.86 | 2.84 / 2.84 / 2.79 | -1% |
| client: CPU a round (ms) | 6.09 / 6.00 / 7.17 | 5.98 / 5.60 / 6.56 | -2% |
| the whole run (s) | 205.0 / 209.0 / 209.2 | 209.9 / 210.0 / 208.9 | **+0.4%** |

The median time to co-sign is 9 ms longer and the whole run 0.8 s longer, but in both the two commits' runs overlap. The machine's host was busy during the second run after the move
and the third before it. That widens the parent's range, so a few percent more CPU would not have shown.

Both commits wait longer than [the baseline](baseline.md), whose slowest 1% is 56 s. That loss came before the move. [The smaller download](outbox.md#what-a-client-receives) cost whole tables about as much.

## Whole tables leave the round

**Package `round` knows a whole table's fragments only as opaque attachments.** A table may attach bytes to an upload, a forward
and a repair reply. Package `whole` stores the fragments, rebuilds one from three, limits how fast they are served, and frees them.

About 110 lines on fragments were in `round`, where every reader of the default kind met them.

- Chosen: one interface, `Attachments`, of ten methods, which factored tables leave to `NoAttachments`. A repair takes a `RepairGoal`
  in place of a flag. The goal of whole tables adds a collector of fragments to the repair of seeds.
- Not built: a repair loop of its own in `whole`. It would repeat the hedged request, the batches and the checks of seeds.
- Not built: checking a rebuilt fragment when it is rebuilt, and not when it is served. The interface would be a little simpler,
  but each repair would check four fragments and not three. Not measured.

Two things about attachments stay in `round`, because they bound a peer's messages under either kind: the largest attachment, and the
limit of 32 submissions in a request that asks for attachments.

The simulation's trace, a hash of every byte sent and its time, was the same before and after for seeds 1 to 300, half of each kind.

This overturns [our first choice](#what-belongs-to-a-kind-of-table), which kept the pieces in `round`.

## A damaged disk, or only a power cut?

Every file in `data/` was read up to its first bad record, and the rest was fetched from peers. That is right for the torn end of a write,
but it treated a failing disk in the same way, and told nobody. [A new user](testing.md#following-the-guides-as-a-newcomer) saw that: damage in `data/` (the log's files, the whole archive or its index)
gave no error and no warning. The server dropped or ignored it, and went on serving.

An operator needs to hear of the second and never of the first: a warning
after each power cut would teach them to ignore it. No format was changed.

### What tells them apart

Each rule comes from the order in which things are synced.

| | a crash can leave | so this is damage |
| --- | --- | --- |
| log segment | a bad last block | a bad snapshot, which is written whole; a bad block with a sound one after it |
| write-ahead log | a bad last record | a bad record with a sound one after it |
| archive | stray bytes in `rounds`; a bad last entry | a sound entry whose round is bad; any earlier bad entry |
| spool | a bad last append | a bad record with a sound one after it |

Checksums miss a file that is cut short or deleted, and a sealing key has none: with one bit changed it is another valid key. Adding
a checksum would have caught only that one case. But the server has already said elsewhere what it had. The write-ahead log ends a height only when
the block before is durable, and the ledger has each server's public keys and its count of published rounds. A start now holds the files
against those.

### One bit cost a whole spool

The spool's comment said that whatever follows the last sound record "was never confirmed". After damage that is false: one bad bit in the
first record dropped every seed that the server had confirmed in that round, and the next append overwrote them. On two servers
repair hides this. We put a bad record before the sound one on all seven, which is beyond the promise, and the round of a saved post did not
come out, although its seeds were on every disk. Now only the bad record is lost.

The usual way to find the next record, a search for a length and checksum that agree, was not built. A client chooses its seeds, so
it could hide a record in them. All the records of one spool have one size, so `spool.Open` looks only where a record must begin.
(Records may now have any length, and [the search is salted](structure.md#three-file-formats).)

### What damage still goes unseen

- Damage to a file's last record may look like a tear, and is then mended in silence.
- A disk that writes the pages of one unsynced append out of order can leave a sound record after a bad one. That gets a warning it does not deserve.
- The write-ahead log is still read only as far as its first bad record, so a server may forget its votes on the current block. It is
  then one of the two faulty for that block, as after an old disk. Reading on would mean searching bytes that peers chose.
- Only the archive's newest rounds are read at a start, and only the newest segment's blocks.

## The simulation

The drill runs real processes, so it tries a few dozen schedules an hour and cannot repeat one. The mistakes that break a promise are
rarer than that: a restart between two steps, a replay in just the wrong block. And the drill sees only what clients see. A server
that sends a share it should not have sent looks the same from outside as one that does not.

The first simulation ran the real ledger and the real audit of whole tables, joined by a 328-line stand-in for the server. Its 10,000
schedules passed. But holding, repair, voting, erasure and the wait for the verdict were the stand-in's, so it said nothing of the real
ones. Once [a server's round](../internal/round/doc.go) was a package with no socket, file or clock, we wrote the simulation again.

### What runs

| Real | Modelled |
| --- | --- |
| Seven servers' rounds, with their rules for sealing keys and for taking uploads | Goroutines and the clock: one coroutine runs at a time, and the seed says which |
| Each server's own ledger, with snapshots | Connections. As with TCP, the loss of a message is the loss of its connection. Messages cross as bytes |
| Both kinds of table, in turn, seed by seed | Disks. A crash leaves none, some or all of a write that was not yet synced |
| Clients' sessions and outboxes | The consensus: a block whenever five servers reach each other, proposed in turn |
| Sealing, signatures, receipts, checkpoints and updates | The few lines of `server` and `client` that plug those in |

A schedule is a storm of one to three periods, and then a calm. The storm has loss, delay, partitions, stalls of the log, slow and full
disks, wrong clocks, dropouts and restarts, sometimes of all seven. A crash can fall at any write, any entry and any share.
In the calm a round must publish within two periods, with every honest client in it.

Two servers stay faulty throughout. Each dies for good, or comes back with an empty or old disk, or lies. A liar runs the real code and
changes what that sends:

- It withholds or spoils shares, forwards, repairs, sums, rounds, signatures and what it tells clients. It gives each peer a different story.
- It joins the other liar in a false quadratic that four shares fit, or a false quartic that six points fit.
- It commits to a true or false point, first or last, and withholds the point from some peers.
- It sends shares too early, asks for everyone's seeds, and signs false votes and holdings.
- As proposer it leaves entries out, repeats, replays and forges them.

Hostile clients send malformed tables, tables that cancel, copies, two headers, half an upload, and packets that only some servers can open.

### What is checked

The checker sees every block, write and message, and every plaintext. It sees a liar's message before that is bent. It counts votes for
itself, and works out in plaintext who must be convicted and how long each share may be.

| | What is checked |
| --- | --- |
| Invariant 1, what is opened | No share leaves before the close is in the sender's own log, and no share of a text before the verdict is. Each has the length that the rules give, fits the others', and is the same after a restart. Tags are those of exactly the participants, in a large enough crowd. Every text that is opened is one client's, and is published |
| Invariant 2, blame | No honest client is convicted, in any honest vote. No honest server is named a liar |
| Invariant 3, a client's traffic | Only that it makes one header a round, and that all submissions have one size. The client's own tests compare whole traces |
| Invariant 4, receipts and posts | A bucket has five holdings for each member, and is final. A receipt is for an admitted header. A client thinks its post published exactly when it is. No post is lost, or published twice |
| Invariant 5, one record | Closes and verdicts have five votes, come in order, and are final. Every vote, record and ledger is the checker's own. Every archive is in sequence, with five signatures. No share of check k leaves before the sender's log has k hashes |
| Disks | No holding, vote, key or word of publishing is announced before it is on disk. With whole tables, nor is a bucket signed |
| Repair | Only admitted submissions are lent, and only the seeds that the client dealt to the borrower |
| Erasure | Files and sealing keys go after their round is published, and not before. Nothing is written to an erased round |
| Exclusion | Every malformed table is convicted by the round that audits it, and its client is never admitted again |
| Stalls | If no block is applied for over a quarter of a period, in the middle of a round's time, nothing of that round is opened. An eighth of the schedules have no fault but stalls and restarts of all seven. In those, every published round has every honest client |

It does not show that what is opened hides the posts: the privacy tests do that. It finds no data race, since one task runs at a time.
Enrolment, moves, rate limits, TLS and the real consensus are left to their own tests and to the drill. The period is always 30 s, and a
crowd is 2 to 25. So factored tables are never overfull here, and never change their width.

### Choices in building it

- **A process for each core.** Seeds, tags and sealing all draw on `crypto/rand`. `testing/cryptotest` makes that repeatable, but for a whole
  process. Passing a source of randomness down instead would have put a way to fix a client's secrets in the shipped code.
- **One core for each schedule.** Whole tables call back into the round from their worker goroutines. On one core there are none.
- **Waits are polled.** A task waits on a channel and a context, and the scheduler looks at those after the task's server has run. That is about a ninth of
  the cost, and needs no hook in the product.
- **A share counts as opened when it is sent.** Two liars need only one honest share, so checking only the openings that succeed
  would miss the very attack in which they read and then stall.
- **Long runs must reach landmarks.** A run of 5,000 or more fails unless each of a list of situations came up. A restart at each of the 20 steps of
  the two reveals is among them.

### What it found

**It found one fault in the product,** in the client, after some 4,000 schedules had passed. A client with a slow clock started
while six servers were restarting. Its entry disputed its clock, so it asked the others for the time, and none answered. It then stayed with its entry,
and never greeted anyone again. So it kept the wrong time, and missed every round. A client now asks again each period until enough have answered
(`TestAWrongClockIsCorrectedThoughFewServersAnsweredAtFirst`). Nothing was found in a server's round, the ledger or a table.
Much later it found [a second fault in the client](outbox.md#counting-servers).

Seeds 1 to 2,000 were played at commit `8705582`, and only seed 798, that one, failed. Seeds 2,001 to 4,000 passed at `e295ad0`, which has the fix. Between them they
reached all 63 landmarks. The rarest, a restart at the last step of the last check of the texts, came up 5 times.

Coverage showed two blind spots in the first 40 schedules: no server ever borrowed a bucket's sum, and excluded clients stopped trying.
Both are now played. The rules for full links are still hardly reached, because the crowds are too small.

A schedule costs 0.6 to 0.8 core-seconds on a busy machine, where the first simulation's cost 0.17. We had hoped for 0.3. Nearly a quarter is checking
signatures, a tenth is sealing, and the rest is spread thin. We guessed that liars who made their peers hang up, and so check everything
again, were much of it. Making those lies rare changed nothing.

### Can the checks fail?

A simulation that passes the first time proves little. So `TestPlantedFaultsAreCaught` builds it once for each of these faults, with
`go test -overlay`, and requires the right complaint. CI runs that. The seeds are those of commit `8705582`.

| Planted in | The fault | First seed | The complaint |
| --- | --- | ---: | --- |
| `round` | Holdings are announced while they are being saved | 1 | announced before it is on disk |
| `round` | Server 1 is lent server 2's seeds | 1 | a seed that is not its own |
| `round` | The vote goes out while the sum is being saved | 1 | votes before its sum is on disk |
| `round` | One round too many is erased | 1 | erased before it is published |
| `round` | Texts are opened right after the server's own vote | 1 | a share before its log has a verdict |
| `round` | One round too few is erased | 1 | keeps files of published rounds |
| `round` | A key is erased while a round names it | 1 | erases a key that is still needed |
| `round` | Giving up does not wait | 2 | gives up within a period |
| `round` | A server always vouches that it took uploads | 1 | the round goes on after a stall |
| `factored` | Five hashes allow any check | 3 | a share of check 7, with 5 hashes |
| `factored` | Six points that agree are accepted | 11 | a wrong verdict |
| `ledger` | Four votes are enough | 1 | admitted without five holdings |
| `whole` | No minimum crowd | 12 | a share of the tags that must not be sent |

`TestThreeLiarsBreakAnInvariant` shows the same from the other side. `TestOneSeedGivesOneTrace` compares a hash of every message and its time.

The first simulation was tried against 28 missing defences, and that taught us two things which this one keeps. Check that a close leaves
nobody out, and not only that all who are in deserve it. And make repairs slow in some storms, or no server ever reaches the texts without its seeds.
