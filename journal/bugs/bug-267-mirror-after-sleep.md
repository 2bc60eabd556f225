# After its machine slept, a mirror called a published round unpublished

## How it showed

A tester of the clients found it, with real programs. After 40 s of sleep, a mirror answered 404 for a published round, with `Lanternwall-Age: 1`.

## Cause

The mirror measured the age of the servers' last answer by the monotonic clock, which stops during sleep.

## Fix

It takes the greater of the ages by that clock and by the date.

## Cost

If the date jumps forward, a mirror answers 503 until it next asks the servers. It asks every ten seconds.

## Test

`TestAMirrorCountsItsSleepInTheAgeOfAnAnswer` fails without the fix. In the tester's run the mirror now answers 503, with an age of 41.
