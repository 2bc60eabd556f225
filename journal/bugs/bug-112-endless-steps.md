# `post` lost sight of a post that was retried for days

## How it showed

The review of b1f8cdc suspected it, by reading. In a test of 30,000 retries, `post` said "lost sight of the client".

## Cause

The state listed every step of a post, and the command reads 512 KiB at most.

## Fix

The state has a post's newest 32 steps, and says how many came before.

## Cost

A command that is suspended for over 32 steps does not print the older ones.

## Test

`TestAPostThatIsRetriedForWeeksIsStillWatched` failed before the fix.
