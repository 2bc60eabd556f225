# One running copy of a folder starved the posts of the other

## How it showed

The scenario of copied folders failed one run in eight, with a post that was never saved or published. It was taken out, and came back with the copies closed after three rounds, and their five members excused from five rounds.

## Cause

The ledger admits only a header that names the last admitted one. So the copy that won a round won every later round. The loser would have learned that from a new Status, but servers said that they had its claim, so it held its links and got none.
Its post was sent in every second round for ever, and its owner was told that it would go again. The loser's next header named its own refused one, so it also missed the round after the other copy was closed.

## Fix

The loser is sent the winner's receipts, which are false to it. It hangs up on such a link, so its next turns bring new Statuses. It finds the copy within the round, keeps its posts, and follows the winner's header.

With only that, a member still missed the round after the copies were closed, in three runs of three. The winner's dealing had replaced the loser's. So finding a copy also ends the dealing.

## Cost

While two copies run, the loser shakes hands with every server in each round, and deals again. Its owner is asked each time that it loses.

## Test

`TestCopiedFoldersRepeatNoPost` runs the copies into its last period, and excuses no member from any round. A post that is sent must be saved, or be kept in that very round.
