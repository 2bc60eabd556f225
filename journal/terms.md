# How the table grows and shrinks

Every client pays for the whole table in every round, so the rule that sizes it sets the first cost that we care about.
A table that is too small costs an aborted round instead. The rule is `nextTerms` in `internal/ledger/terms.go`.

The figures come from running the real ledger against a model of the clients: `go test ./internal/ledger -run TermsReport -v`.
The model's table is harsher than the real one, since one post over its limit loses the whole round. No real servers were involved.

## The first rule was a ratchet

As designed, the capacity grew to the demand once that passed 1.2 times it, and shrank only when demand fell under *half*.
That passes `overfull` and `quiet`. But the two thresholds leave a wide band in which nothing moves, and the load that the system is
built for lies inside it: one burst of 1,400, and then an ordinary 900 a round is more than half of 1,400 for ever.
It is committed as bbb9e13.

The rule now has a third case: above the federation's own capacity, the table follows the need down, a quarter a round, and stops at
that capacity. Below it the wide band stays, as that is where bursts are large in proportion and bytes are few.

| load | shrink only under half (bbb9e13) | follow the need down (4a29691) |
| --- | --- | --- |
| one burst of 1,400, then 900 for 99 rounds | 381 KB, 0 aborts | **277 KB**, 0 aborts |
| `full`, its ten periods | 320 KB, 0 | **293 KB**, 0 |
| `overfull` | 312 KB, 1 | 312 KB, 1 |
| `quiet` | 80 KB, 2 | 80 KB, 2 |
| 1,300 then 1,900 in every ten rounds, otherwise 900 | 418 KB, **1** | 415 KB, 10 |

Each cell is the mean size of the table, and the aborted rounds, with seed 1.

The last row is the price, and it was chosen to show it. The ratchet remembers a surge for ever, so it pays for a recurring one once.
The new rule forgets within a few rounds and aborts on each. Those posts come out two rounds late and none is lost. We took that over
38% more upload for everyone after any single burst. A federation whose surges do recur should be founded with a larger capacity.

## A lone burst should not grow the table at all

The first run with 50,000 real clients showed what the model's means had hidden. The burst of 1,300 decoded without trouble, and two
rounds later, with demand back at 940, the table grew to 1,300 for two rounds. Each client paid 372 KB for 289, and the servers' links
were 30% fuller just as one of them was coming back. Terms are two rounds late, so they can never help with the burst that caused them.

Now a demand of up to 1.4 times the capacity, which every table decodes, counts only if it comes twice running or leaves posts
unrecovered. In the model `full` and `overfull` fall to 275 KB from 293 and 312, and no load aborts more often. The price is that a
demand which climbs through 1.2 to 1.4 times the capacity and on beyond it can abort one round more.

## Demand is at most the crowd

Demand is the count divided by the chance. Spammers ignore the chance, so their count is scaled up by it, which lowers the next chance,
which scales them up further. With 2,500 spammers against a ceiling of 2,000, too few to abort a round, the chance
falls to 262 in 65,536 by the hundredth round, and hardly anyone else can post. No more clients can have a post than took part, so demand is capped at the
participants. The chance then stays at or above capacity ÷ crowd (`TestTrapSpammersCannotDriveTheChanceToNothing`).

That is a floor and not a cure: with 50,000 clients it is 4%, and a post would wait 25 rounds on average. The cure is to suspend the
spammers' newsroom.

## What holds, over many seeds

- A steady 1,000 posts a round, with 10% dropout, never grows the table for 1,000 (20 seeds of 50 rounds).
- `overfull`: the 1,400 go out in one round of the table for 1,000, and the 4,000 cost at most one abort (100 seeds).
- `quiet`: the table is at its floor from the 18th round, and the burst costs at most three aborts (100 seeds, both kinds of arrival).
  Two cannot be avoided, because the terms of the round after the burst were fixed before anyone saw it.
