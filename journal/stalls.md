# A stall must not thin a published round

**Result.** A server's vote to close now says whether it was able to take uploads. Unless three of the five say so, the ledger aborts the
round as `stalled`, and nothing is opened.

## The problem

When two servers stopped the log for minutes, two rounds came out afterwards with 4 and 8 of their 40 clients. Servers refuse uploads while
the log is silent. But they voted to close by the clock, so the votes were waiting when the log came back. Any outage did the same. The
drill never noticed, because its checker excused everything during a fault beyond the budget.

## The options

| | for | against |
| --- | --- | --- |
| Stop the round's clock during a stall | no round is lost | Clients must go on after a deadline, in two rounds at once, on an entry's word. With whole tables two rounds' uploads would share the links |
| Let the ledger measure gaps between blocks | no votes, and liars have no say | It sees neither failing disks nor terms that were published late. A block carries the time of the one before, so the gap shows only after the close |
| Abort if the crowd is smaller than last time | no needless aborts | Fake members can fill the gap, and an evening's real decline looks the same |
| **Each server vouches in its vote** | sees every reason for refusing uploads; clients need not change | one more kind of vote; a round is lost, though it might have filled again |

Only the last was built.

## The numbers in the rule

- **Three vouchers, not five.** Five would be stronger. But with one server down and two restarted in turn, fewer than five were up all
  along, though every client got in. Three is the least that includes an honest server.
- **Who cannot vouch votes a third of a period late.** Otherwise two liars and one restarted server could be among the first five. It was
  a sixth, until [a review](review-factored.md) found that a server with a backlog waits as long before it vouches.
- **A break is more than 5 s and more than a quarter of a period.** Our first draft added up all silences over 2.5 s. Two obstructing
  servers can make 4 s, so at a period of 10 s they could have aborted rounds at will. For the same reason a server now refuses uploads
  after 5 s of silence, where it was 2.5 s. At the usual period it was 5 s already.
- **A break counts from the last block, not from when the server noticed.** Three servers that die in the middle of the sending time leave
  four that take uploads for five more seconds. None of those can be admitted.

## What we measured

The checker now fails any published round with under three quarters of the clients that the workload leaves. At first it did so whatever the
faults, which was wrong. In `amnesia` a liar is needed for the quorum while two others are down, and keeps a third of the clients out. That is
censorship beyond the budget, with the log running, and the threat model lists it. It is the one excuse.
`drill/workloads/tests/stalls.json` stops three servers, or all seven, at five different moments.

| whole tables, 400 clients, one run each | before | after |
| --- | --- | --- |
| participants in the rounds that a long stall hit | 141, 344, 356 and 223 | all four aborted |
| rounds aborted that would have been full | none | 3 |

So the rule is cautious: a stall that runs a few seconds into the next round costs that one too. We kept that, because a client that has
lost every server waits up to half a period before it tries again.

## What it does not do

If three or four servers cannot take uploads while the log runs on, the others see nothing wrong, and vouch. The ledger cannot tell that
from two crashes and a restart. A stall of under 5 s is never a break, which matters only at periods of a few seconds.
