# One address could shut the API, and odd posts took the site over its budget

## How it showed

The review of b1f8cdc found both.

1. One address sent 1,900 requests a second, each announcing a body, and hung up. The server grew by 338 MB. Another address got `/federation.toml` 3 times of 40.
2. Two rounds had 5,000 posts of control characters. Six connections that asked for them grew a server by 372 MB.

## Cause

1. A route group served its queue in order of arrival. A request stayed in it after its connection was evicted.
2. A byte of a post can take 18 in a page and 30 in the feed. A round's page had all its posts, and the feed was bounded only by their number.

## Fix

1. A request ends with its connection. Subnets take turns in the queue. Readers may share a subnet, so each kind of request has its own turn, and within that each path.
   `/federation.toml` is made once, and waits in no queue.
2. A round's page has up to 1,000 posts, or fewer if escaping swells them, and links to the next. The feed has room for 512 KiB of swollen posts. It counts the rest, and never leaves out an ordinary post for them.
   A round's JSON is written into one buffer of the right size.

The first attack now grows the server by 95 MB, and the file is served 40 times of 40. The second grows it by 76 MB.
Two attempts fell short. With pages of 1,000 posts it grew by 138 MB, and with the one buffer for JSON as well, by 108 MB.

## Cost

A large round takes several pages. A link with `#r3p1500` from before now opens the first of them. A post's own address has not changed.

The budget is still for rounds of up to 5,000 posts. A larger round is read whole, and its JSON is made whole. With 50,000 hostile posts a round, the server grew by 389 MB, where it was 1.9 GB.
A flood of one kind of request, over many paths, can still fill that kind's turn for those who share its address.
The first is mended: see [bug 109](bug-109-large-rounds.md). The second is [bug 110](bug-110-shared-address.md).

## Test

`TestAbandonedRequestsFromOneAddressKeepNobodyOut` and `TestPostsOfControlCharactersKeepTheWebInItsBudget` use a real server. That server is alone, so it answers 503 for the feed.
These failed before the fix: `TestAFloodOfRequestsKeepsNobodyWaiting`, `TestARequestEndsWhenItsConnectionIsEvicted`, `TestALargeRoundIsShownAPageAtATime` and `TestNoPostSwellsTheFeedOrPushesAnotherOut`.
