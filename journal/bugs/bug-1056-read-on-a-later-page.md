# "Mark as read" on a later page cleared posts that no page had shown

**Found by** a model that wrote none of the code, with the real programs. It opened a saved search, a tip came, and it pressed More and then "Mark as read". The tip was no longer new.

**Cause.** The button covered all that the index had when its own page was made. A later page shows only older posts.

**Fix.** The link to a later page carries what the first page had seen. That costs nothing.

**Test.** `TestALaterPageMarksNoNewerPostAsRead`.
