# One lost forward lets two liars and a member have a round given up

A tester of [bug 129](bug-129-censored-crowd.md)'s fix, which caused it, showed it in the simulation. It was not shown with real servers. **It is open.**

## How it showed

All seven servers were up, and vouched to the end. One push from server 1 to server 5 had gone unacknowledged. A member's submission reached two honest servers and the two liars.
Server 1 and the liars named server 5 as absent, so the submission was admitted. The liars served no seed, and the round was given up. Without the lost push it was published.

## Cause

A server names each peer to which it has lost a forward in the round's time, even one that has vouched. The two liars make that three names.
Before, it took an honest server that did not vouch to let them abort a round. Now a connection that breaks under one batch is enough, or a restart in the round's first quarter.

No way was found for liars and a few members to cause the loss. Over 8,192 members can, but that aborted the round before too.

## What was considered

Nothing was built.

- Name no server that has vouched to the end. That ends this bug. But censors beside a server that misses forwards could then thin every round, without having to win [a race](bug-145-unaware-server.md). A thin round is worse than one that is not opened.
- Ask for more than three names. Censors name nobody, and only three of the five voters need be honest. The ledger cannot tell three honest names from one and two false ones.

## Test

`TestOneLostPushDoesNotLetLiarsAbortARound` is marked `one-lost-push`. `TestLiarsAndMembersCannotAbortARoundByWhoIsAbsent` has such members and liars with no loss.
