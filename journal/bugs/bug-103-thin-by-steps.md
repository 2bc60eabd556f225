# One thin round in five kept the rule on fallen crowds from applying

Found by a reviewer of [bug 27](bug-27-thin-round.md)'s fix.

## How it showed

Seven real servers had 120 clients, of which groups were frozen for single rounds. These crowds were all published, and no round aborted:

    120 93 72 54 36 120 120 120 120 36 120 120 120 120 36

In the simulation, a round of 4 clients of 28 was published after 20 stalled rounds. That is the third case of [bug 129](bug-129-censored-crowd.md).

## Cause

The usual crowd was the least of the last five. One thin round therefore set it for the next five, however full the rounds between them were.
And the rule read only the 20 rounds before, so stalled rounds pushed every crowd out of its memory.

## Fix

The usual crowd is the fifth largest of the last 20 that were opened, up to 20,000 rounds back. See [the rule](../../docs/protocol/round.md#a-fallen-crowd).
Members who were convicted since are taken off each, so convictions still cost no round. An attacker gains nothing by that: each member that it spends could have padded the crowd instead.

Two other rules were considered. A median lets members raise the usual crowd by coming for three rounds. The highest level that was held for five rounds in a row sinks with one thin round in five.

## Cost

- A crowd that really falls by over a quarter within 16 rounds loses three rounds. Before, only a sudden fall did.
- So does a crowd that has shrunk during a long outage.
- Members still abort at most three rounds in 21.
- After a long outage, each server reads up to 20,000 leaves of its archive before an audit, for 20 rounds.

## What no rule can do

Whoever controls the network can cut clients off, and no server then hears from them. The servers see the very same if those clients have left.
A crowd that has shrunk must get rounds again, so that attacker gets them too. It must now cause three aborts that everyone sees, or thin 16 rounds in 20 for each quarter that it takes.
The minimum crowd is the only hard bound, as [the threat model](../../docs/threat-model.md) says.

## Test

`TestOneThinRoundInFiveDoesNotExcuseTheNext`, `TestStepsDoNotLowerTheUsualCrowd` and `TestTheUsualCrowdOutlastsTwentyStalledRounds`.
`TestACrowdThatHasShrunkLosesThreeRoundsOnce` and `TestMembersWhoComeAndGoAbortThreeRoundsIn21` bound the cost. The run with real servers was not repeated.
