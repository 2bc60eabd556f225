# Statements planted before an upgrade could split the ledger

## How it showed

A reviewer of [bug 11](bug-11-bisection.md)'s fix found it, and showed it with two ledgers. Two liars put Audited in a block of b1f8cdc, which skips that statement.
After the upgrade, a server that replayed the block counted them. One that started from a later snapshot did not.
The liars could then have the round audited on one ledger and given up on the other. No share was exposed, but the smaller side had to be rebuilt.

## Cause

The new program could not tell an old block from a new one.

## Fix

No old block has Audited from three servers. So audits count only from the first block that has. Before that they leave no trace, and each server submits its own again after every block.
Five honest statements that are all waiting fill at most two honest blocks, so one of those has three.

No count across blocks would do, since the planted statements shift it. One statement with three signatures would, but it needs a new exchange between the servers.

## Cost

A federation's first audited round can take a few more blocks. That was not measured.

[Votes to set the time back](bug-31-clock-jump.md) can be planted too. Their trace is gone after a minute of the ledger's time, since [bug 97](bug-97-planted-clock-vote.md) was mended. They matter only if three clocks were also wrong at the upgrade, which is more than two faults.

## Test

`TestStatementsPlantedBeforeAnUpgradeDoNotSplitTheLedger` and `TestOnlyThreeAuditsInOneBlockBeginTheCount`. Every schedule of the simulation goes through such a first audit.
