# Lost forwards thinned a round for which all seven vouched

Found by a reviewer of [bug 27](bug-27-thin-round.md)'s fix.

## How it showed

Seven real servers had a proxy before each peer port, and 120 clients. Nobody lied, and no server stopped.

| for three quarters of a round | 10 s, factored tables | 30 s, whole tables |
| --- | --- | --- |
| the ports of servers 1 to 3 reset every connection | published with 107 | published with 119 |
| the ports of servers 5 to 7 were up for one second in five | published with 110 | published with 117 |
| all seven ports were up for one second in five | *too few*, with 50 | *too few*, with 75 |

## Cause

A forward to a peer that cannot be reached was dropped without notice. Each such upload costs the client one of its three tries.
A server judged the round by its blocks. The log ran on over the links that the three had dialled themselves, or in the good seconds.

## Fix

A server notes when it last lost a push to each peer. It does not vouch if it has lost pushes to three peers in the round's time, and a client that uploaded to it is not admitted.
Two liars can make it lose pushes to only two.

With the fix, each of the three faults aborted its round as stalled, at 10 s. The next round had everyone. So did rounds with two such ports.

## Cost

Beside two servers that do not vouch, a round now aborts if one of the other five has also lost a forward to a third, and has a client waiting.

## What is left

A server that first loses forwards in the last quarter has already vouched for the middle half. The servers that missed those forwards see nobody waiting, and three of them can open the round.
That can leave out only clients that were not in by then.

## Test

`TestAServerThatLostUploadsDoesNotVouch` has one server's rounds, and `TestALostPushIsNoticed` has real connections. No test in the repository has seven servers behind such proxies.
