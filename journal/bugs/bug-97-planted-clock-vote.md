# Two liars could keep upgraded ledgers different for ever

## How it showed

A tester of [bug 80](bug-80-planted-audit.md)'s fix found it by reading, and showed it with two ledgers. It was not shown with real servers.
Two liars put a ClockVote in a block of a program that skips it. After the upgrade one server replays that block, and another starts from a later snapshot.
The liars then vote again every half minute. Each vote counts in just one of the two ledgers.

So honest servers had different snapshots, for as long as the liars liked. If three clocks were wrong at any later time, the liars could split the ledger.

## Cause

A pending ClockVote kept out the same server's next. So the difference outlived the vote that had begun it.

## Fix

A ClockVote that expires later replaces the pending one. Each ledger then holds a server's latest vote, and they agree once the planted one has expired.
A replay undoes nothing, because it does not expire later. An honest server still votes only when it has none pending.

## Cost

A liar's ClockVote can have an effect in every block. It is not urgent, and it takes no more room in the ledger.

## Test

`TestClockVotesPlantedBeforeAnUpgradeLeaveNoLastingTrace` showed it. `TestOnlyALaterClockVoteReplacesAPendingOne` has the replays.
