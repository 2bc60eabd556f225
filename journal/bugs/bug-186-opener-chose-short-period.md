# A dishonest opener could found a federation with too short a period

## How it showed

A tester of [the fix of bug 106](bug-106-short-period.md) found it, by reading. In a test, an opener sent a federation with a period of 1 s. The operator saw a warning, but could confirm and install it.

## Cause

Only the opener's program checked the period. The opener may be one of the two liars, who gain most from a short one.

## Fix

`ceremony join` refuses such a federation too, unless the operator's own card has a loopback address.

`federation accept` still only warns. It also restores a server of an older federation, whose period may be short.

## Cost

None.

## Test

`TestAnOpenerCannotChooseAShortPeriodForOthers` failed before the fix.
The stranger who takes a seat in the commands' test of a ceremony now has a loopback address, because that ceremony has a period of 3 s.
