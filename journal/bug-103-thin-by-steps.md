# One thin round in five keeps the rule on fallen crowds from applying

Found by a reviewer of [bug 27](bug-27-thin-round.md)'s fix. **It is open.**

## How it showed

Seven real servers had 120 clients, of which groups were frozen for single rounds. These crowds were all published, and no round aborted:

    120 93 72 54 36 120 120 120 120 36 120 120 120 120 36

## Cause

The usual crowd is the least of the last five. One thin round therefore sets it for the next five, however full the rounds between them are.

## What was considered

Nothing was built. The median of the five would stop this pattern. But it would abort rounds after many members are convicted, which now costs none.
And the rule ends after three aborts in any case, so an attacker who accepts those would gain as much.

## Test

`TestOneThinRoundInFiveDoesNotExcuseTheNext` is marked `thin-by-steps`.
