# Two liars and one member could abort every second round

A reviewer of [bug 27](bug-27-thin-round.md)'s fix suspected it, and a reviewer of [bug 102](bug-102-lost-forwards.md)'s showed it in the simulation. It was not shown with real servers.

## How it showed

Two censors kept server 1's 18 clients out of one round, while a third server was down. Those clients demoted server 1, and did not come back.
From then on only the two were faulty, and they never vouched. One member made an offer to server 1 in every second round. Rounds 7, 9 and 11 aborted as stalled.

## Cause

A server did not vouch if it had an offer for the round before, and had none for this one. That rule assumed that every server has honest clients.

## Fix

The rule has gone. A server cannot tell a member who has left from a client that is cut off, so any such rule lets members speak for it.
Clients that are cut off now [ask the other servers](bug-128-late-silence.md), so the round needs no abort.

A first fix let a server decline for silence only once in 21 rounds. That left one abort in 21, for each server without honest clients.

## Cost

If every honest server loses its clients for a whole round, that round now aborts as *too few*, by [the rule on fallen crowds](../../docs/protocol/round.md#a-fallen-crowd). The first such round was *stalled*.
An attacker gains nothing: one offer that it let through was enough to get round the old rule.

## Test

`TestAMemberCannotAbortARoundAtAServerWithoutClients`. Lost forwards now empty its server, since [censors no longer can](bug-129-censored-crowd.md).
`TestARoundHasEveryoneWhenServersLoseTheirClients` asks for a full round where its forerunner asked for an abort.
