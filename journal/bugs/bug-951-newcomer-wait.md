# The newcomer's wait ran out before the client had been in any round

## How it showed

A model that wrote none of the code found it. A client lost its line between its first terms and its first upload. When it came back, its guarded post came out in its first round. Censors, or a suspended newsroom, did the same.

## Cause

The wait began when a header was made, and an absence ended then too. A header may reach nobody.

## Fix

Only five receipts begin the wait, or end an absence. The outbox file keeps the round from which the client has been absent.

Counting only rounds with receipts towards the wait would be simpler still. But whoever cuts a client off could then move the end of its wait far past everyone else's, and so mark its post. Rounds after the first still count by their numbers.

The property test then found that a wait of one round, drawn for rounds of a day, stayed one round after a change to 30 s. A wait that has not begun is drawn again if the new period does not allow it.

## Cost

Eight bytes in the outbox. A visitor who always leaves before the receipts stays a newcomer.

## Test

`TestOnlyReceiptsBeginTheNewcomersWait`, and `TestAVisitWithoutReceiptsDoesNotBeginTheNewcomersWait` for long rounds. `TestTheGuardsHoldWhateverHappens` has the changes of period.
