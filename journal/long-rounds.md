# Long rounds

**Result.** With factored tables a round can last a day, and a member visits it for seconds. [The rules](../docs/long-rounds.md) change nothing at 30 s or less, but for one byte in a Status.
With real servers in virtual time and a round trip of 150 ms, a visit had its receipts after 2.35 to 2.8 s (eight visits). It sent 18 KB and received 6 KB, and 4 KB more for each server that had been rebuilt.

The workload *visitors* passes on four cores, in one run: no round aborted, and every visit that was long enough was admitted. From the last byte to the receipts took 1.47 s at the median, and 1.84 s at most, while all servers were well.
It passed again on three cores that it shared with a whole CI: 1.49 s and 1.84 s. After the fixes below it passed beside another drill and tests: 2.23 s and 3.91 s.
A smaller one with a liar and a change of operator lost no round, but [failed twice](bugs/bug-825-visit-after-a-change.md) for a few visits.
`TestAVisitHasItsReceiptsWithinFiveSeconds` charges three round trips for each handshake, and two more for each block. Its nine visits take 2.75 to 3.25 s, and the three after a month 2.9 to 3.25 s. Its records are nearly empty.
Forty schedules of three days each pass in the simulation (`-run OfADay -days 40`).

## The problem

A phone had to keep the page in front for 20 minutes or more, and its post hid only among those connected just then. Every wait was a share of the period, so a longer period only made that worse.

## The choices

Each loser was rejected on paper. None was built.

**Who judges a break.**

| option | why not |
| --- | --- |
| each server vouches for the share that it saw | a restart forgets it. Three servers away at different hours abort a round that lost nothing |
| the ledger adds up gaps between blocks | it misses dead fronts and a late record, while the log runs |
| servers say Able, and the ledger adds up | chosen. It costs seven short statements in 2.5 s |

**Old passes.** This was not among the known traps. An item gets four passes, two of those servers are rebuilt in turn, and a liar adds the fifth. One root is then gone, and the day is given up, with never more than two faults at once.
Withdrawing a rebuilt server's passes fails, because anyone can replay its Answers. Lapsing by the clock would void the whole crowd in an overload. So items lapse by served time.
Owed items are admitted as they lapse. That has a price: two liars beside a third server that is down for a minute can have the day given up. The better cure, not built, is for a returning server to repair a pending item's roots and really pass it.

**New keys.** They travel in the feed and in every Status. Fetching them with the other keys would let the entry hide one. The review wanted them in the log, with only a hash in the Status. That saves 4 KB a visit after a rebuild, and needs a change to every snapshot and to the fronts' cache.

**The retry.** A post may go in the next round only if all in that round have the last record. At 90 s, two liars' delay of a record would be a quarter of the round. So only periods over 30 minutes settle first, and no retry waits more than an hour or one round.

**Cancelling.** At a visit the cut-off is long past, so nothing could be cancelled. A grace of two periods would have held every visitor's post for ever. A pause of 10 s before the first dial replaced it.

## What the hostile review changed

- One abort for a fallen crowd in 21 days would be spent by a weekend. A fall by half now still aborts.
- Members could fill a server's seats, and so have it counted as absent. Able now says apart whether the server judges and whether it serves.
- A server that was well for 2.5 s in every 10 counted as serving all day. It must now be well three quarters of the time.
- Turns of 3.3 s are shorter than two liars' pause of the log. Only a client that comes after the spread has them.
- A patience of P/32 let one bad round abort the next. It is P/128.

## What failed

- The first run of *visitors* left 13 visits without receipts, all of the censor's victims. Capping the waits was not enough: a silent entry cost 8.6 s for the record, 4.3 s for the keys, and then its turn.
- A second visit in one round never ended. A client fetches no terms for a round that it has used, so it took the next round for the present one.
- The trace test found a request for the next round's keys that raced with hanging up.
- A rebuilt server that was merely restarted counted as faulty for another minute. With three such, a round came out 66 s late, and could have been lost.
- The scenario failed once in seven runs. It demanded receipts within 5 s of a visit that began before second 15, when a client still waits for its upload time. That visit now begins at second 21.
- A later reading found [six more bugs](bugs/README.md), 820 to 825. The worst let one lying entry keep a visitor out of a whole round.
- I changed the unit of a key's greatest age, and so shortened the quarantine of numbers. An old test caught it.

## Not measured

- A day with 50,000 single arrivals. Each has its own roster and bucket, and snapshots and feeds carry them all.
- A crowd of thousands that stays. It shakes hands with three servers and deals in the same 7.5 s of every round of an hour or more.
- A day in real time, or a real phone. The simulation passes over the idle hours, and the browser's test has scripted servers.
