# A link that stays broken lets two liars and a member have a round given up

This is what the fix of [bug 181](bug-181-one-lost-push.md) leaves. **It is open.** Nothing is opened, and nobody is excluded.

## How it showed

In the simulation, all seven servers were up, and vouched to the end. Server 1 had lost a push to server 5 for good. A member's submission reached two honest servers and the two liars.
Server 1 and the liars named server 5 as absent, so the submission was admitted. The liars served no seed, and the round was given up.

## Cause

A server names each peer to which it has lost a forward. That still happens if a batch fails twice, if no connection can be made for 5 s, or if the peer's queue overflows.
It also happens if the second try is under way at the deadline. Beside two liars, such a link is a third fault.

## What was tried

A second try was built, and mends a single break. More tries would only move the line, and would keep more uploads in memory for a peer that is down.

- Name no server that has vouched to the end. That ends this bug. But censors beside a server that misses forwards could then thin every round. A thin round is worse than one that is not opened.
- Ask for more than three names. Censors name nobody, and only three of the five voters need be honest. The ledger cannot tell three honest names from one and two false ones.

## Cost

Nothing was changed for this bug.

## Test

`TestABrokenLinkDoesNotLetLiarsAbortARound` is marked `broken-link`. `TestLiarsAndMembersCannotAbortARoundByWhoIsAbsent` has such members and liars with no loss.

A reader who did not rename it compared it with `TestOneLostPushDoesNotLetLiarsAbortARound`. Only its name, comment and mark differ, and it still fails because the round is given up.
