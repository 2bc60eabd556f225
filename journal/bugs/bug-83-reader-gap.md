# A reader's page lacked the rounds that it had missed, and named no gap

## How it showed

A tester of the clients cut a reading client off for 30 rounds. Its page then had 8 of 33 posts, marked no gap, and said that it received every post.

## Cause

After an absence every client skipped to the newest two records. That suits only a client that does not read.

## Fix

A reader goes on in order for one period. If it is still behind, it skips, and stores the gap among its recent posts. The page names the missing rounds, in a search too.

It does not fetch without limit, because it takes no part until it has the newest records.

## Cost

A reader that comes back downloads more, and may miss one more round. After a long absence it still lacks rounds.
The `recent` files have a new marker. The Go API has `Event.Skipped`, `Recent.Skip` and `KeptRound.Missed`.

## Test

`TestAReaderFetchesTheRoundsThatItMissed`, `TestAReaderThatCannotCatchUpNamesTheGapAndTakesPart`, `TestAGapIsKeptOnceAndLeavesOutWhatTheRingHas` and `TestThePageNamesTheRoundsThatItLacks`.
