# Two liars and one member could abort every second round

A reviewer of [bug 27](bug-27-thin-round.md)'s fix suspected it, and a reviewer of [bug 102](bug-102-lost-forwards.md)'s showed it in the simulation. It was not shown with real servers. **It is mended only in part.**

## How it showed

Two censors kept server 1's 18 clients out of one round, while a third server was down. Those clients demoted server 1, and did not come back.
From then on only the two were faulty, and they never vouched. One member made an offer to server 1 in every second round. Rounds 7, 9 and 11 aborted as stalled.

## Cause

A server does not vouch if it had an offer for the round before, and has none for this one. That rule assumed that every server has honest clients.

## Fix

A server that has declined for this reason overlooks it in the next 20 rounds. In the same run, only round 7 then aborted.

## Cost

If three servers lose their clients twice within 21 rounds, the second round is not aborted for that. An attacker gains little: a cut that lasts two rounds was never noticed in the second.

## What is left

One round in 21 can still be aborted, for each server without honest clients. A server cannot tell a member who has left from a client that is cut off.
Asking for more than one client would only take more members. Dropping the rule would open rounds in which three servers were cut off from their clients.

## Test

`TestAServerDeclinesForSilenceOnceIn21Rounds` has the fix. `TestAMemberCannotAbortARoundAtAServerWithoutClients` has what is left, and is marked `lone-member`.
