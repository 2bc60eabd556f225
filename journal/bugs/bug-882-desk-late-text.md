# Bug 882: a text that reaches the desk late is never new (open)

**Found by** a model that wrote none of the code. One of a desk's two servers withheld a text while the other restarted. The desk gained the text later, but its webhook never had it.

**Cause.** The mirror stores a round without a text that no server in reach has. `Search.Sent` and `Search.Unread` are places in the bulletin, and move past such gaps.

**The fix to try.** Keep, with each of the two marks, the gaps that it has passed. When one is filled, a match there is new. Wake the webhook for that as for a new round.
The gaps belong in the notebook, so that they outlast `--reindex`, and that takes a new version of its format. Holding the marks at the first gap will not do: a text can be withheld for good.
No fix has been tried, for lack of time.

**Test.** `TestAWebhookGetsATextThatComesLate`, marked `desk-late-text`. It does not cover the count of new posts.
