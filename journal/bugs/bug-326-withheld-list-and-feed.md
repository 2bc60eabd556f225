# A withheld post came back through a broken link, and stayed in feed readers

Both were found by using the programs as an operator and a reader would.

## The link

`withheld.toml` was a link to a volume that was not mounted. Reading it gave "no such file", which was taken for an empty list. A mirror then fetched the text again, and served it.

A list is now empty only if its folder is there, and has nothing of that name. Any other failure refuses a start, or leaves the last list in force.
Demanding the file always would have been simpler, but no existing home has one until it withholds. The test is `TestALinkToNowhereIsNoEmptyList`.

Saving a list also replaced its link, and left a stale list on the volume. It now writes to the link's target.

## The feed

An entry's `updated` was its round's close. So a feed reader that had the text saw no change, and kept it.

A new `id` would have left the old entry in the reader, text and all. A time in the list would have missed a text that is fetched again.
So `updated` is now the time of the round's separate file, which is written whenever a copy loses or gains a text. A feed that is made during such a change gets 503, or it could pair the old text with the new time.

It shows when a post was withheld. The test is `TestTheFeedSaysWhenAnEntryHasLostOrRegainedAText`.
