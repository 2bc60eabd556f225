# Bug 881: a desk that is behind does not say so (open)

**Found by** a model that wrote none of the code. A tip came out while the desk was stopped, and the desk started with no server in reach.
Its page said "No post matches", with no notice. Feeds and exports gave 200 and no post, even with no round copied.

**Cause.** `page.Overdue` goes by the clock alone. Feeds and exports check nothing.

**The fix to try.** Let the mirror keep whether its last poll reached the bulletin's end, starting from "no". Unless it did, and the index has those rounds,
show the notice, and answer 503 for feeds and for exports of searches. Do not call `Mirror.confirm` for each request: servers could then see when a newsroom searches.
No fix has been tried, for lack of time.

**Test.** `TestADeskThatReachesNoServerSaysSo`, marked `desk-behind`.
