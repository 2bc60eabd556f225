# A server that was away over an upgrade stopped for a second history that did not exist

## How it showed

A tester of [bug 54](bug-54-snapshot-of-a-fork.md)'s last fix found it, by reading, and then with seven real servers of the protocol `lanternwall/2`.
Three servers' writes hung at the federation's first audit, so that round got four Audited and was given up. One of its members never came again.
Another server then stopped, and came back after the upgrade. It said that there were two histories, and refused to start again. The guide's advice for that is to found a new federation.

## Cause

That program began to remember admissions at the first round with five Audited. A replay of its blocks begins at the first block with three.
So the server that replayed them had an admission that its peers' snapshot lacked. That program kept no trail either, so the ledgers were compared.

## Fix

Last admissions are compared only if the server's own ledger is upgraded. Members, bans, newsrooms and closed rounds are compared as before.

## Cost

Until the upgrade's block, a second history that has lost only admissions is not found in this way. The ledger is still set aside.

The replay still gives that admission, since nothing in a block says which program wrote it. A server that fetches the remaining blocks, and takes no snapshot, keeps it.
It could still stop falsely at a later absence, if its peers had lost their trails by then and the member had never come again.

## Test

`TestAnOlderProgramsSnapshotMayLackAnAdmission` failed before the fix. `TestALedgerThatHasLostSomethingIsOfAnotherHistory` now upgrades its ledger first, and has the same cases.

Each block of the ledger's tests is also checked with `Continues`. The fix took admissions out of that check wherever a test makes no upgrade. A second reader found that, and they are checked again.
