# Batches in place of forwards

This is the server's side. [Dealings](dealings.md) has the client's secrets, and [a table](batches-tests.md) says what replaced each test.

## The problem

Each client was signed, forwarded six times and logged seven times, in every round. The log carried 252 bytes for each, and a server spent 0.39 ms, of which little was arithmetic.

Pushing also made the rules hard. Only the sender knew that a forward was lost, so senders had to name receivers, and voters had to wait for names (bugs 102, 145, 181, 211 and 212).
A queue had to be bounded, so members could overflow it (143). Holdings were kept by client, so a second header could replace the admitted one (141).

## The options

Only the chosen design was built. The others were rejected on paper, and have no measurements.

| question | rejected | chosen |
| --- | --- | --- |
| How do claims reach peers? | Pushing batches: still a queue, and still a loss that the receiver cannot see | The roster goes in the log, and peers then fetch. Each server knows what it lacks. It costs one more block before a receipt |
| What names a batch? | Its position in the entry's chain: a wiped entry must remember its position, and proposers reorder | Its hash |
| Where are the packets? | In the body: 12 KB for each dealing at every peer | Only at the entry: 2.4 KB. An entry that crashes loses its pending dealings |
| Whom does a server ask? | A hedged request for each batch: a liar's delay is paid for each, and buckets fall behind without bound. All peers at once: six times the bytes | One task for each peer, with 4 MiB at a time. A peer holds the others back for 500 ms, and only once for each batch |
| Who gets receipts? | Only the entries that carried the claim: needs a list of those | Every peer, at 48 bytes a client. Any server can then serve any client |
| How does a server know that it has everything? | An end mark from each entry: a silent server costs the whole wait in every round | It asks for unlogged rosters at the deadline, for 2 s at most, and submits them itself |
| How is a contribution kept across a restart? | A file, as before | It is not. The ledger admits only the first |

## What failed

A hostile review of the first design found these before they were built. Each has a test.

| the first rule | the attack | now |
| --- | --- | --- |
| 512 KiB of unlogged rosters from each peer | That is 4,000 rosters of one item, and the log checks 64 statements a second. Two liars could stall every round | Each counts as 8 KiB |
| One answer for each roster, and packets from whoever sent the body | A liar sends the true body first, with false packets. The server can then never pass those dealers | Packets come only from the entry, and a later answer adds passes |
| A full backlog only turns clients away | Censors fill four honest entries, which vouch all the same | That is lost time |
| The waits run from the deadline | Censors log a roster late, and leave 2 s for its batch | They run from when the rosters are in |
| A server may judge for P, and is named after 2P/3 | An honest server is named while it works | P/2, and 2P/3 and four blocks |
| Every fetched batch is kept | One member and 1,023 void items pin 750 KB | It is dropped unless an item has a right MAC or is admitted |

These were built, and then changed.

- **Declining to vouch if the backlog is full at the deadline.** That was bug 143 again: 11,000 members who deal in the last second could abort the round beside two liars. Only lost time counts now.
- **Voting at once when three have declined to vouch to the end.** Two of them may be liars, and the last pending item may be admitted a moment later. The server waits, as it did before.
- **One limit for first and second Vouches.** In the simulation a round that nobody vouched for stayed open until the next one's Vouches. First Vouches have their old, shorter limit again.
- **Noticing a peer's turn by comparing times.** In virtual time two turns began at the same instant, and a test saw all six peers asked. Any reply now ends the wait, which is simpler and quicker.
- **Opening no packet of an admitted client.** The two slowest servers often see an item admitted before they judge it, and would repair all those roots. This one was changed while writing it: they open the admitted item's packet.

## Measured

One server, alone in the test host of `internal/round`, on one thread. It took 20,480 clients in batches of 128, with a dealing in one round and a bare claim in the next.
The time is the process's CPU from the roster to the receipts, in three runs. It has the ledger, parsing, MACs and seeds. It has no network, no real disk and no table, and the claims have one byte.

| for each client | CPU | allocated |
| --- | --- | --- |
| a bare claim | 8.8, 8.5 and 8.8 µs | 1.5 KB |
| a dealing | 315, 320 and 318 µs | 16 KB |

So a round in which 50,000 clients all deal costs each server 16 s of CPU. That follows a change of era, and a round that is given up.

## What was not reached

The aim was half of `internal/round`. It had 3,640 lines without tests, and has 3,879. Of those, 369 are for roots and attendance.
Forwards, failure budgets, the rules on copies and backlogs, and three kinds of statement are gone. Fetching and judging batches took their room. `Table` has 7 methods, and 3 more for bodies.

There are still three ways to fetch: batches, roots, and single objects such as the sum. Each has another rule for whom to ask.
Claims still point into their batches, so a liar's batch with one admitted item is kept whole. The quota bounds that, by calculation, at under 100 MB a round for each liar, with 50,000 numbers.

## A slower close

The wait for a silent server's last Vouch is now two thirds of a period and four blocks, where it was half a period. `TestLiarsAndMembersCannotAbortARoundByWhoIsAbsent` then failed: 26 s, against its limit of 20.
A shorter wait would let an honest server be named absent while it still waits for a liar's batch, and liars could then abort the round. Lateness is the lesser harm, so the limit stays and is marked `slow-close`.
Left to try: a server that says when its own wait began, so that the others need not allow for the worst.

## A burst of dealings at one entry

An entry's batches were checked in order. Under the race detector, 2,000 junk dealings then held up an honest client's receipt for 6 to 9 s, against a limit of 3.5. Letting batches take turns, 16 dealings at a time, gave 0.3 s in one run and 4.7 s on a busier machine. So batches with few dealings also have slots of their own. That gave 0.3 s, and then 6.8 s on the busier machine, so it gained nothing that we could show.
The cause is not established: the honest upload may share a batch with the junk. The limit holds without the detector, and is marked `dealing-burst` with it.
