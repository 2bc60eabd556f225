# Votes that had lapsed counted again when the time was set back

## How it showed

[Bug 31](bug-31-clock-jump.md)'s fix caused it, and it was marked `clocks-behind`. Three operators' votes lapsed. Three clocks then fell back, and two liars helped them set the ledger's time back.
The liars replayed the three votes, added their own, and carried a change.

## Cause

Votes lapsed by the ledger's time, which could now go back.

## Fix

They lapse by the log's time, which only grows. That is the ledger's time plus the offset, so the ledger needs no new state.
`status --json` has the offset as `vote_lead_ms`, and `vote` adds it to the expiry. The rule begins with the ledger's upgrade, so older blocks replay as before.

The ledger's time still follows five clocks that are behind, and rounds have wrong dates meanwhile. Nothing can tell that from five clocks that were ahead, and have been put right.

## Cost

If the time was set back before the upgrade, pending votes lapse that much sooner. So do they when clocks that were behind are put right. Operators then vote again.

## Test

`TestALapsedVoteStaysLapsedWhenClocksFallBack` was the marked test. Its ledger is now upgraded first, as every running one is.
`TestOperatorsCanVoteAfterTheTimeIsSetBack` and `TestAVoteLastsAWeekAfterTheTimeIsSetBack` show that true votes still count.
