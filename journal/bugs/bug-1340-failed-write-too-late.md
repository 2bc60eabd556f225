# In long rounds, one failed write made a post too late to cancel

**Found by** a model that wrote none of the code, by reading. A test then showed it. The write before the header failed once, so nothing was sent.
The page still showed the post as in the round, and Cancel was refused until the round ended, which can be a day. The post then went in the next round.

**Cause.** A post is recalled when its upload is over, and the uploader noticed that only at the deadline. The visit had ended by then, and no rule runs between visits.

**Fix.** A failed build ends the upload at once, in rounds of any length. The client does the same with a post and without.

**Cost.** None. The client is still not in that round.

**Test.** `TestAPostThatAFailedWriteKeptAtHomeCanBeCancelled`.
