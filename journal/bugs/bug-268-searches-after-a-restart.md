# A restart left a reader with notices for good

## How it showed

A tester of the clients found it, with real programs. A reader was restarted while ten searches for texts waited their turn. Five servers had those texts, and the notices stayed.
[Bug 164](bug-164-dropped-searches.md) had admitted this as a cost.

## Cause

Searches lived only in the session. A restart, a reload in a browser and a change of era each ended them.

## Fix

Each session searches again for every kept round that has a notice. It begins once it has an entry. It takes those rounds in random order, so that short runs do not all try the same few.
They take at most eight of the sixteen places, so that a new search finds room. They depend only on published rounds, and not on who wrote a post.

## Cost

A round whose text no server has is fetched up to 35 times in each session, for as long as the client keeps it. Eight such rounds delay the other old ones by about 31 periods.

## Test

`TestAReaderSearchesAgainForTheNoticesThatItKept` fails without the fix. `TestASessionTakesUpEarlierSearchesAndLeavesRoomForNewOnes` and `TestEarlierSearchesWaitForAnEntry` test the limits.
In the tester's run, all three restarted readers now lose their ten notices. The last took between 50 and 84 periods, beside 16 hopeless rounds.
