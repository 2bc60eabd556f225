# 1260: a burst of dealings slowed the log (open)

**Result: `dealing-burst` is eased, and stays open.** Receipts came in 2.2 to 3.2 s, where they had taken 6.4 and 7.3.

## How it showed

`TestColludersCannotUseUpAnHonestEntrysQuota` showed it under the race detector. [Two earlier fixes](../batches.md#a-burst-of-dealings-at-one-entry) gave the honest batch its own slots, and gained nothing.

## Cause

The test's control uploads at another server, and its receipt was just as late. So the honest batch did not wait behind the junk. The whole log was slow.
Each server checks a burst in four tasks, which kept the processor for whole time slices. Every step of a block waited behind all of those.

## The fix

Those tasks give way after each dealing, as handshakes do. Each line is one run under the race detector, with seven servers on two cores of a busy machine.

| | receipts |
| --- | --- |
| before | 6.4 and 7.3 s. In a second run, with a profiler, the junk took the whole round |
| give way | 2.2 to 3.2 s, in both attacks |
| give way, with one task for each entry | the junk took the whole round. Other work shared its cores. Not kept |

## Cost

One call of the scheduler for each dealing in a burst. It was not measured.

## What is left

The margin is small, and the work itself is as it was: seven servers open 2,000 packets each. With too little CPU for that, the junk still takes the round. So the test keeps its marks under the race detector.
No test fails reliably without this change, since a virtual clock does not see who has the processor.
