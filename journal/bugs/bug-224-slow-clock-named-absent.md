# A pause and a slow clock got an honest server named as absent

## How it showed

A reviewer of [bug 129](bug-129-censored-crowd.md)'s fix suspected it, by reading. A test of one server then showed it, at a period of 20 s.
A peer's clock is 1 s slow, and two liars keep the log still for 4 s. That peer's first Vouch came too late, and it was named as absent.
With that, the liars and a member can have the round given up.

## Cause

A server needs a block before it vouches. The others waited for a quarter of a period, which at the least period is just those 5 s.

## Fix

At a period of 20 s or more, they wait for at least 7 s. That covers the pause, and a clock that is 2 s slow. The usual period already had 7.5 s.

## Cost

At periods from 20 to 28 s, a round closes up to 2 s later if a server is down and some upload is not admitted.

## Test

`TestASlowClockAndAPauseGetNobodyNamedAsAbsent` failed before the fix.
