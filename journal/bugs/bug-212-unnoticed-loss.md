# Two censors can thin a round if forwards are lost and too few servers notice

This is what the fix of [bug 145](bug-145-unaware-server.md) leaves. **It is open.** It needs a network that works against a third server, beside the two censors.

## How it showed

In the simulation, no forward reached server 5, and no sender could tell. Two censors held all but two of 8 clients. The round was published with 6. It was not shown with real servers.

## Cause

Server 5 counts as a holder only if three servers name it. A real sender notices a silent loss after 20 s without an acknowledgement, which can be after the close.

There is a second way, which was found by reading. Server 5 votes, and then drops out of the log. The log then needs the censors, who can keep the third name out until the others stop waiting.

## What was tried

A server names each peer to which it has lost forwards, and waits for the others to do so. That mends the cases in which three senders know.

Otherwise four servers hold a submission, and three do not but vouch.
The others see just the same when a member has spoilt its packets for three honest servers, and two liars claim to hold it. To abort the first round is to let them abort the second.

- A sender could name a peer that is only slow to acknowledge. A burst of members could then have an honest server named, and two liars could [abort the round](bug-211-broken-link.md).
- Server 5 could fetch the submission before it is admitted. But a network that drops its forwards can drop those replies too.
- The wait for names could have no limit. Two silent liars could then hold a round open for good.

## Cost

Nothing was changed for this bug.

## Test

`TestCensorsGainNothingByLossesThatNobodyNotices` is marked `unnoticed-loss`.
