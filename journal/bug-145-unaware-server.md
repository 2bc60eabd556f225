# Two censors can thin a round beside a server that does not know that it misses uploads

Found by the author of [bug 129](bug-129-censored-crowd.md)'s fix, who attacked it. **It is open.**

## How it showed

In the simulation, no forward reached server 5, and two censors held all but two of 8 clients. They kept two servers' Absents out of the log for 4 s. The round was published with 6.

## Cause

Server 5 vouches, and names nobody. Its vote, the censors' and two more close the round, before three servers have named it as absent.

## What was tried

A server names each peer to which it has lost forwards. That admits everyone, unless the censors win this race.
Server 5 could wait some blocks when the log shows a submission that it lacks. That was not built.

If the senders cannot tell that forwards are lost, no rule helps. Four servers then hold a submission, and three do not but vouch.
The others see just the same when a member has spoilt its packets for three honest servers, and two liars claim to hold it. To abort the first round is to let them abort the second.
Server 5 could fetch the submission before it is admitted. But a network that drops its forwards can drop those replies too.

## Test

`TestAServerThatMissesForwardsDoesNotCloseTheRoundForCensors` is marked `unaware-server`. `TestCensorsGainNothingByAServerThatMissesForwards` has the part that is mended.
