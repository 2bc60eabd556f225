# Missed rounds were counted by the clock

## How it showed

A model that wrote none of the code found it. After the period was doubled, a post went by itself although its client had missed 26 rounds. A post that was written in an outage was kept after 2.

## Cause

The count was a time. It was capped by the post's age, and compared with 19 of the present period.

## Fix

The count is of round numbers. For a post that a receipt has placed among the rounds, no clock is read.

That cannot be so for every post. One that is written just after a start, before any server has answered, has no round number to go by. Counting every skipped round would keep the first post of each returning member.
So such a post is compared with the records' closing times, and every doubt counts against it: an unconfirmed clock, a clock that was set back, and the rounds at a change of era.

The newest record alone cannot tell an outage from an absence. So a client that has long been without records fetches the last 20, with a post or without.
A first version of that reused a reader's catching up, and would have fetched from the start of the absence.
The second failed the first case once on an overloaded machine, probably because it excused the aborted rounds that it saw. They count as if skipped, which `TestLookingBackExcusesNoAbortedRound` demands.

## Cost

One byte for each post. A client that was adrift may dial every server for the time, and fetches up to 20 more briefs. A shorter break with an outage in it can still count up to 10 rounds too many. A clock that is set back by less than the absence can hide rounds from a post that is not placed.

## Test

`TestALongerPeriodExcusesNoMissedRound`, `TestAPostThatIsWrittenOutOfTouchMissesOnlyLaterRounds` and `TestTheGuardsHoldWhateverHappens`. `TestRestartsCountNoRoundAsMissed` tried the lead that each restart counts two rounds. It passed before this change, since receipts were already saved.
