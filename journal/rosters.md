# Rosters and answers in the ledger

**Result.** The log carries 15.6 bytes for each claim at 50,000 clients, and 13.6 at 500,000. With Holdings it carried 253. The time to apply a round has hardly changed, and a snapshot is two fifths larger.
The last commit with Holdings, Absent and Stall is eb65d6b. The rules are in [the protocol](../docs/protocol/ledger.md#admission).

## The problem

Each of seven servers logged 36 bytes for each client. The log is full at 2.8 MB/s, so a round of 500,000 needed 45 s of it.
Five holders also let two censors beside a dead server keep out whom they liked.

## Numbers

`go test ./internal/ledger -bench 'Round|Snapshot'`, on five cores of a busy machine. A round is parsed, signatures included, and applied. One client in 105 deals.
Old and new ran alternately, three times each.

| for each claim | Holdings | rosters |
| --- | --- | --- |
| bytes of log, at 50,000 / 500,000 | 253, by arithmetic | 15.6 / 13.6 |
| µs, at 50,000 | 1.7, 1.9, 1.9 | 1.0, 1.4, 1.5 |
| µs, at 500,000 | 1.7, 1.8, 1.4 | 1.9, 2.3, 1.9 |
| bytes of snapshot, just before a close | 93 | 129 |

We expected the time to fall with the bytes. It did not. The old benchmark took clients in the order of their numbers, and the new one takes them in any order, as they really come.
Seven tenths of the new time are two cache misses for each look at an item: the lease, and then its member. One flat array of standings would save one of them, but every ban, suspension and sweep would have to keep it right.
At 2 µs of a server's 100 for each client, it was not built. At 50,000 much of the rest is its 537 signatures.

The snapshot has 33 more bytes for each standing dealing. It leaves out admissions and dealings that no rule will read again, so an idle number costs 4 bytes more than before.
A reference takes 6 bytes where it took 36. The era snapshot has not changed, since dealings end with the era.

## Choices

| question | chosen | the other way |
| --- | --- | --- |
| order of an entry's batches | the log's. Peers fetch by hash | a chain with positions, which a wiped entry forgets and a proposer can reorder |
| how often a server may answer a roster | whenever that adds a pass, within a quota of bytes | once, as built first (2f8b342). A review found that a liar can serve the true body without packets. The server then spends its answer on the bare items, and the dealings are left to the liars |
| the work of a useless Answers | only set bits are judged, and a statement names a batch once | judging each pending item of each batch named. One statement of 14 KB cost 393,000 look-ups, and was not charged |
| where copies are refused | in the ledger, from each number's last two admissions | at the servers. Two sets of three passes need not share an honest one |
| whether a client is admitted | those same two admissions say | a map entry for each client and round |
| ending dealings after a round is given up | each round gets one number with its terms | clearing every lease at the verdict. Clients in the next round do not know yet, so that would thin it |
| an entry's quota | 1⅛ items for each number, and 8 rosters a second | 2 for each number, which doubled the void items that a liar can pack |

A void item does not use up its client's one turn at an entry. So a bare claim that was logged before its dealing stood can be named again.

## What it leaves

A liar can still log about 8 rosters a second, and 480 at once. Each costs every server a fetch.
A log that stands still for over 96 s could bring an entry that goes on packing to its quota. The quota refills with the next blocks, and an entry takes no uploads while the log is stalled.
