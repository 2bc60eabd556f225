# A change of era erased a ledger that was set aside

## How it showed

It was left by the fix of [bug 54](bug-54-snapshot-of-a-fork.md), and the operators' guide admitted it. The ledger in `data/log/aside` may be the last copy of the true history.

## Cause

A new era erases the whole folder `data/log`. So does a server that retires.

## Fix

`aside` first moves to `data/aside-1`, or the next free number. If that fails, the log is not erased. Keys and seeds are erased all the same.

## Cost

The ledger stays until the operator deletes it, on a retired server too. It holds no secret key. But it lists the members, and the last round of each.

## Test

`TestAChangeOfEraKeepsTheLedgersThatWereSetAside` failed before the fix. It has two changes of era and a retirement.
