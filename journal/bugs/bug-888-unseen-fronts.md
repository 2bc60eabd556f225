# Status says "All is well" beside two peers whose fronts have failed

## How it showed

A model that wrote none of the code killed the fronts of two real servers. Each said that it counted as faulty, but a third said "All is well". Rounds aborted while that one restarted.

## Cause

A peer's report, `wire.Gaps`, did not say that the peer declines to vouch. So `peerCondition` called it ok.

## Fix

The report says so, and such a peer counts as faulty. When that changes, a server tells its peers to ask again. So `status` itself waits for no peer.

## Cost

One byte in each of two messages, and two requests for each peer at a change. The news takes up to 0.3 s and two round trips.

## Test

`TestStatusCountsPeersWhoseFrontsHaveFailed`. It now waits for that news to arrive.
