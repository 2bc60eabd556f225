# At a change of era, `status` called every sound peer behind

A model that wrote none of the code found it on the real programs. With one server down, that lasted a period, and `status` said that there was no server to spare.

## Cause

A new era's ledger does not know how many rounds each server has, until that server publishes in it. `status` took that for zero.

## Fix

The number is shown as unknown, and a peer's lag counts from the era's first round. Carrying the numbers across eras would have changed the snapshot's format.

## Cost

A peer that really lacks old rounds is called behind only once the new era has three.

## Test

Two rows of `TestAdvice`.
