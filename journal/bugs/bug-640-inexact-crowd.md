# The checker excused clients that had taken part

**Result:** each client is now in one class a round, and `nobody_shut_out` counts exactly, also with `churn`.

## How it showed

The guide admitted it. The checker took every client that the plan stopped during a window off the count, though many held receipts.
It took a dropout off again if that one was also stopped. With the churn of `breaking`, 8% a period, about a fifth of the crowd was excused.
A server could have shut out tens of thousands unseen.

## Options

- **Work it out from the plan.** That cannot know whether a client uploaded before it stopped, since upload times are random.
- **Have the swarms report how many kept trying.** A swarm that died would then lower the demand.
- **Have them report the excused,** and subtract those from the workload's clients. A missing swarm then makes the rule stricter. This was chosen.

## The fix

A swarm notes when each client really ran, and for each round whether it sent, was cut, and got receipts. A client with receipts always counts.
One without is a dropout, or away for part of the window, or missed. The same notes give an upper bound, the new rule `true_crowd`.

What stays unknown is a client that sent, and was stopped before its receipts came. In a run of `overlap`, with 300 clients and a churn of 3%,
the count was exact in six rounds of ten, and short by 2 to 5 in the others.

## Cost and tests

One byte for each client and round. `TestAClientIsExcusedOnlyOnceAndOnlyWithoutReceipts`, and the cases with `counted` in `drill/check`.
