# A round that cannot be read in full is published (open)

It is the known issue `unrecovered-post`. Found by a model that listed the known bugs. Promise 2 had been reworded to allow it, and neither list had it.

**Cause.** Even the wider sheets can fail to peel. By calculation, two of 1,500 posts share all five cells in [one sheet of 31 million](../narrow-claims.md#how-often-a-sheet-fails-to-peel).
The round is then published with the rest, and says so. A missing post is [kept for its owner](../narrow-ledger.md#unrecovered-posts).

**What was weighed.** Aborting would keep the promise's letter. But colluders may have read every text by then, so all of them would have to be kept, and not only a few.
A second widening would make it rarer still, and changes the protocol. Neither was built.

**Test.** `TestARoundThatCannotBeReadInFullIsNotPublished` is marked. Its sheets are made too small.
