# A text that reached the desk late was never new

**Found by** a model that wrote none of the code. One of a desk's two servers withheld a text while the other restarted. The desk gained the text later, but its webhook never had it.

**Cause.** The mirror stores a round without a text that no server in reach has. `Search.Sent` and `Search.Unread` are places in the bulletin, and moved past such gaps.

**Fix.** Each mark keeps the gaps that it has passed, in the notebook, so they outlast `--reindex`. A match in a filled gap is new. "Mark as read" is refused if the gaps have changed since its page was made.
Holding the marks at the first gap would not do: a text can be withheld for good.

**Cost.** Each saved search lists every missing or withheld post, once or twice. An older notebook has no such lists, so a gap that its marks have passed is not covered.

**Tests.** `TestAWebhookGetsATextThatComesLate` failed before the fix. `TestATextThatComesLateIsNewUntilItHasBeenShown` covers the count.
