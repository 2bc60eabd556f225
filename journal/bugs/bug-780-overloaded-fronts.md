# Bugs 780 and 781: overloaded fronts thinned rounds, and dropped the handshakes that they had paid for

**Result: both are mended in part.** A server now declines to vouch when many members come out of its queues too late. That was shown at small scale, and not again on many machines.

## How it showed

On [many machines](../many-machines.md#what-is-still-wrong), with no faulty server, rounds were published with 169,000 of 488,000 clients, and later with 25,000.

## Cause

We found these by reading. We did not have the logs of those runs.

- A front was unwell if its timers were late. But handshakes give way to all other work, so a front that is buried in them keeps good time.
- A queue of handshakes counted only soon after the server's own trouble, or beside a slow log. A front on another machine causes neither.
- A wait was timed inside the process, so the kernel's queue and lost packets were unseen.
- **781.** A full queue evicted its oldest caller, and the oldest is also the one whose turn has come. With five times too many callers from four subnets, 1,000 turns let 47 in.

## The fix

Those who come out of a queue show their keys. So a server counts [held-up members](../../docs/protocol/round.md#held-up-members), and how many of them missed the round. Strangers count for nothing.

Eviction passes over callers who have had their turn. The same 1,000 turns now let 998 in.

| not built | why |
| --- | --- |
| Decline for a long queue, or for the kernel's count of drops | any stranger could abort every round |
| The client says that it missed a round | that comes a round too late, and needs a new message |
| A floor of 20 members, as for a fallen crowd | a reviewer showed that 21 invitations would stop a young federation |
| A member that any roster names is not left out | the reviewer showed that one liar could name everyone |
| At most three aborts in a row | that is how the crowd sank to 25,000 |

## Results

A drill had one front for each server, a period of 10 s and 8% of churn. Its crowd grew from 750 to about 2,650.
We scaled three constants by hand: a front gave 12 turns a second and had room for 256 callers, and the floor was 32. Each line is one run, on a busy machine.

| rule | thin rounds published | rounds aborted |
| --- | --- | --- |
| none | 5, with 1,433 to 1,494 clients | 0 |
| over 1/128 of the crowd came out in the last eighth of the period, and missed the round | 1, with 1,487 | 4 |
| over 1/32 came out in the whole period, and missed it. This run had a new seed | 0 | 6 |

In the second run's thin round, only seven members came out of a queue in that last eighth. The clients' process ran up to 5.5 s late.
Over the whole period, the two servers that we looked at saw 3 to 11% of the crowd left out of each round after the overload began, and up to 2.6% before. We chose 1/32 from those figures.

The margins in the third run were narrow: as little as 15% of the crowd was held up, and 3.1% left out. The fronts never caught up in any of the three, so some posts were still waiting at the end.
A fourth run had no churn, and grew from 800 to 2,000. It aborted nothing, and broke no promise.

We first starved the fronts of CPU beside busy loops, and took the small rounds for the bug. The drill had only been slow to start its clients.

## Cost

Members can pretend to be held up. Over 4,096, who are also over an eighth of the crowd, can abort any round that they choose. No server can tell them from a real queue. That is [bug 1030](bug-1030-feigned-queue.md).

## What is left

- A queue that lets fewer members through is unseen, and so is any with long rounds. That is the known issue `unseen-queue`. The first round of an overload can be such a one.
- Five servers must decline, or three beside a slow log. In the next three periods, three with any queue are enough.
- Clients still dial more servers when receipts are late. Whether the storm now passes at full size is not known.
- Where no subnet has more than two callers, eviction is as it was.

## Test

`TestTrapAServerWhoseMembersStillQueueDoesNotVouch` and `TestAFullQueueFinishesTheHandshakesThatItBegins` fail without the fixes.
`TestOnlyABusyPortHoldsACallerUp`, `TestAWaitInTheKernelsQueueHoldsACallerUp` and `TestAFrontReportsTheMembersThatItHeldUp` have the evidence. No drill in CI sets the rule off.

The scenarios passed, and so did `fronts`, `restart`, `outage`, `strangers`, `floods`, `exhaust` and `starve`. Two drills failed while other drills and tests shared their seven cores. The new rule fired in neither.

- `starved` gave 31 and 216 clients no receipt in two rounds, around a time when their process stood still for 7 s. No server had enough callers to evict one. It was not played again.
- `starve-restart` collapsed, with its clients' process up to 27 s late. It passed when played once more, with the cores nearly to itself.
