# One liar could publish a copied folder's post twice

A tester of the fixes of [bug 129](bug-129-censored-crowd.md) and [bug 150](bug-150-copies-in-turn.md) found it, in the simulation. It was not shown with real servers.

## How it showed

One copy of a folder published a post in round 4. The other sent the same post in round 5, and every honest server refused it.
One liar and a member put off round 5's close by half a period. Meanwhile round 6 admitted the second copy. The liar forwarded the refused upload again, and round 5 published the post a second time.

## Cause

The ledger remembers only a member's last admission. Once that was to round 6, a server no longer knew what round 4 had admitted.

## Fix

A round keeps the admissions of the round before, and looks there too. A server that has started since refuses a header if the ledger has moved on.

To refuse every header that comes after the next round's admission would be simpler. But a backlog can hold up honest uploads for that long, and the round would be thinned.

## Cost

A server keeps each round's list of admissions for one round longer. That is an estimated 7 MB at 50,000 clients.

## Test

`TestAnAdmissionToTheNextRoundDoesNotLetACopyRepeatAPost` failed before the fix. `TestAFolderIsAdmittedToTwoRoundsInEitherOrder` has a single folder. `TestTheRoundBeforeIsRememberedOnceTheLedgerHasMovedOn` has a restart.
