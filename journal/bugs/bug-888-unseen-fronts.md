# Status says "All is well" beside two peers whose fronts have failed

Not mended: `unseen-fronts`.

## How it showed

A model that wrote none of the code killed the fronts of two real servers. Each said that it counted as faulty, but a third said "All is well". Rounds aborted while that one restarted.

## Cause

A peer's report, `wire.Gaps`, does not say that the peer declines to vouch. So `peerCondition` calls it ok.

## The fix to try

None has been tried, for lack of time. Add that to the report, which changes the wire format, and count such a peer as faulty. Reports are polled, so `status` must also ask afresh, or it would miss a front that has just died.

## Test

`TestStatusCountsPeersWhoseFrontsHaveFailed`, which is marked.
