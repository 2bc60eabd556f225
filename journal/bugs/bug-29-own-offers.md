# A client on a slow line was kept out of every round by its own offers

## How it showed

The review of b1f8cdc found it.

All seven servers were well, and the table was at its widest. A client that uploaded at 32 kbit/s missed 31 rounds of 40, and sent 65 KB a round.

## Cause

An Offer carries the claim, which is 17 KB at that width. The client waited 2.1 s for a reply, and then offered to the next server while the first offer was still leaving.
Up to four offers shared the line, and none ended in time.

## Fix

Each server now has a *turn*, for the reply, the upload and the receipt together. A turn is a third of the time that is left at the first offer.
This one rule replaces the three waits that there were, for both kinds of table.

The client also starts earlier, which it can since [a retry always skips a round](bug-14-retry-round.md). The wider the table, the earlier its cut-off.
The cut-off follows from the round's signed terms, so it is still the same for every client.

We did not move the claim out of the Offer. The turns mend the bug without a change to any message, and three uploads would carry three claims either way.

A review found two cases that the turns had made worse, and mended them:

- **A silent server took 2 s at short periods, where it had taken 1 s.** With two paused servers and a period of 6 s, 18 of 30 clients missed a round with factored tables,
  and 13 with whole ones. Before the turns, 5 and none did. A server now has its share of the time for its reply, or a short timeout if that is more.
- **A censor could have a second turn, and it lasted until the deadline.** If the honest servers declined for one second, the client asked the censor again, which then said nothing.
  That cost the round in 24 runs of 24 at a period of 30 s, and in none before the turns. A server that has used a turn now gets only the least turn.
  Two such censors still take 4.3 s, so a decline in the last few seconds can cost the round, as it could before the turns.

## Cost

At a period of 30 s:

| table | cut-off, before the deadline | first offers are spread over | least time for three turns |
| --- | --- | --- | --- |
| factored, narrowest | 24.15 s, was 18 s | 9 s, as before | 15.15 s, was 9 s |
| factored, widest | 35.4 s, was 18 s | 9 s, as before | 26.4 s, was 9 s |
| whole | 27 s, as before | 10.5 s, was 15 s | 16.5 s, was 12 s |

- With factored tables a post waits 6 s longer, or 17 s longer with the widest.
- Uploads of whole tables reach the servers at 1.43 times the rate. That was not measured at full size, or on thin links between servers.
- A server that says nothing holds a client up for a turn, 5 s to 12 s, where it was 2.1 s.
- The third server's turn lasts until the deadline. A client whose first three servers were all silent no longer tried a fourth. [Bug 128](bug-128-late-silence.md) mended that.

## Test

`TestASlowLineIsNotKeptOutByItsOwnOffers` in `client` failed before the fix. It now also plays 20 kbit/s with the widest table, and 16 kbit/s with a width of 8,192.
`TestTrapOneCutOffForAll` and `TestTrapCancellingDoesNotShowWhenTheClientSent` check the new cut-offs to 30 ms, the widest table's too.
`TestPausedServersCostNoRoundAtShortPeriods` and `TestACensorGetsNoSecondTurn` failed before the review's changes.

The drills `smoke`, `smoke-whole`, `jam`, `censors` and `stalls` passed on three cores. `steady` collapsed there twice, and its warm-up also collapsed without this fix: three cores are too few for it.
[Bug 30](bug-30-kept-out.md) has the later changes to the turns, and the runs of `own-offers` and `dial-up-small`.
