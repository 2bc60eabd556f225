# One liar's contribution could have a round given up after a restart

A tester of [bug 210](bug-210-forgotten-admissions.md)'s fix, which caused it, showed it in the simulation. It was not shown with real servers.

## How it showed

Server 7 kept back its contribution to round 6. All seven restarted just after round 5 was published, in time to vouch for round 6.
Server 7 then sent a contribution whose header did not follow its last. That was admitted, no server audited the round, and it was given up.
Without the file `before`, the same round was published.

## Cause

Auditors took the contribution for a second copy of a folder. Holders should have refused it first.
But the ledger remembers the last admission only of members. So a holder that had restarted could not tell, while the auditors had the file.

## Fix

Auditors do not compare contributions. A contribution is in no table, so it can repeat no post.

## Cost

None.

## Test

`TestALiarsContributionCannotHaveARoundGivenUp`, in the simulation, had the round given up before the fix.
