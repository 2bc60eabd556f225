# One flipped bit made an honest server vote a false verdict

## How it showed

A tester of the core found it, with real programs. Three rounds had aborted for a fallen crowd. One bit of the first one's index entry was flipped at server 7.
That server voted to abort the fourth, the others published it, and all named server 7 a liar.

## Cause

[The rule on fallen crowds](bug-27-thin-round.md) took an unreadable round for one with no clients.

## Fix

The server waits until that entry has been mended from a peer, and reads it again.

## Cost

Meanwhile it takes no part in the round's audit, so it counts as faulty.

## Test

`TestADamagedIndexCausesNoFalseVerdict` fails without the fix.
