# A seeded simulation of seven servers and their clients

## The problem

The drill runs real processes, so it tries a few dozen schedules an hour and cannot repeat one. The mistakes that break a promise are
rarer than that: a restart between two steps, a replay in just the wrong block. And the drill sees only what clients see. A server
that sends a share it should not have sent looks the same from outside as one that does not.

The first simulation ran the real ledger and the real audit of whole tables, joined by a 328-line stand-in for the server. Its 10,000
schedules passed. But holding, repair, voting, erasure and the wait for the verdict were the stand-in's, so it said nothing of the real
ones. Once [a server's round](../internal/round/doc.go) was a package with no socket, file or clock, we wrote the simulation again.

## What runs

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

## What is checked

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

## Choices

- **A process for each core.** Seeds, tags and sealing all draw on `crypto/rand`. `testing/cryptotest` makes that repeatable, but for a whole
  process. Passing a source of randomness down instead would have put a way to fix a client's secrets in the shipped code.
- **One core for each schedule.** Whole tables call back into the round from their worker goroutines. On one core there are none.
- **Waits are polled.** A task waits on a channel and a context, and the scheduler looks at those after the task's server has run. That is about a ninth of
  the cost, and needs no hook in the product.
- **A share counts as opened when it is sent.** Two liars need only one honest share, so checking only the openings that succeed
  would miss the very attack in which they read and then stall.
- **Long runs must reach landmarks.** A run of 5,000 or more fails unless each of a list of situations came up. A restart at each of the 20 steps of
  the two reveals is among them.

## Results

**It found one fault in the product,** in the client, after some 4,000 schedules had passed. A client with a slow clock started
while six servers were restarting. Its entry disputed its clock, so it asked the others for the time, and none answered. It then stayed with its entry,
and never greeted anyone again. So it kept the wrong time, and missed every round. A client now asks again each period until enough have answered
(`TestAWrongClockIsCorrectedThoughFewServersAnsweredAtFirst`). Nothing was found in a server's round, the ledger or a table.

Seeds 1 to 2,000 were played at commit `8705582`, and only seed 798, that one, failed. Seeds 2,001 to 4,000 passed at `e295ad0`, which has the fix. Between them they
reached all 63 landmarks. The rarest, a restart at the last step of the last check of the texts, came up 5 times.

Coverage showed two blind spots in the first 40 schedules: no server ever borrowed a bucket's sum, and excluded clients stopped trying.
Both are now played. The rules for full links are still hardly reached, because the crowds are too small.

A schedule costs 0.6 to 0.8 core-seconds on a busy machine, where the first simulation's cost 0.17. We had hoped for 0.3. Nearly a quarter is checking
signatures, a tenth is sealing, and the rest is spread thin. We guessed that liars who made their peers hang up, and so check everything
again, were much of it. Making those lies rare changed nothing.

## Can the checks fail?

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
