# A follower of named sources took a notice while another source was busy

## How it showed

It was left open by [bug 21](bug-21-unread-replies.md), which the review of b1f8cdc found. Of two named sources, one withheld a post. The other had the text, and answered 503 for a minute.
After ten seconds the follower showed the notice.

## Cause

A follower did without two busy sources, so that none could stop it. But of named sources it needs only one copy.

## Fix

It does without busy sources only once three copies have the notice, as a reader of the whole federation does.

A mirror that lacks a round, and is not up to date, also answers 503. Two mirrors that name each other would then wait for each other for good.
That answer has the header `Lanternwall-Age`, and a busy one has not. A follower does not wait for a source that says so, since it has no text to give.

## Cost

With fewer than three copies, a named source that says 503 for ever stops a follower or a mirror at the first withheld post. The reader must leave that source out.
A named source that is down or silent still costs ten seconds at most.

## Test

`TestAFollowerWaitsForABusySourceThatHasAText` failed before the fix. `TestWhichNamedSourcesHoldUpAFollower` covers the limits.
One case of `TestABusyServerDoesNotAgreeThatAPostIsWithheld` expected the notice, and now wants the text.
