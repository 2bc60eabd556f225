# A needed server contradicted a vote that it had lost

Mended. This closes what [bug 4](bug-04-lost-votes.md) left open.

## How it showed

With three data folders wiped under load, a peer named one of the three for signing twice. `TestANeededServerSignsNoStepAgain` was marked `needed-lost-vote`.

Writing the argument for a fix showed two more ways, in which the server was not even needed. It took any block above the reported tip for one that the others had decided without it.

- Two liars understate the tip beside two honest servers that lag, and then serve one old block. The server signs far in its own past.
- It may have held the block after the tip, and signed above that, before any honest reporter had the block.

## Cause

A server signed where it could not know what it had signed, and timers decided when.

## Fix

It signs at a height only if it knows all that it has signed there. [The protocol](../../docs/protocol/recovery.md#lost-votes) has the rule.

- A block with a nonce that it drew at its start proves that it has signed nothing above. That replaces the noted tip for every starting server.
- Its votes have a second copy beside the mark. With that copy a lost data folder is a plain restart.
- With neither, it waits for five others, or for its operator's word.

The eight periods, the stepping in by numbers, and the reports' flag for a failing disk are gone.

## Options

| option | why not |
| --- | --- |
| Ask the peers for its votes | Liars hold back the one that matters. |
| All seven leave the attempt and report their locks, and it adopts the highest | A lock may be known only to liars and lost servers, so this is safe only while those are four at most. One dead server defeats it. It gives a liar a message that ends any attempt. It would spare one word when three whole homes are lost. Not built. |
| Keep only the last step and the lock in the mark | Its old votes could not be sent again, so four peers would wait for a fifth vote for ever. The locked block might be nowhere. |
| Always wait | Three wiped data folders would need an operator, whose word is the unsafe way. |
| Take the tip from five sound peers, and wait for two more blocks | The first design. It is safe: in the model, four peers or one block gave 3 repeated steps each. But two liars who vote and send no report keep the server out of a running log. |
| Trust a mark of any age | A home from a backup of the file system would pass. The model found about 400 repeated steps. |
| Trust a mark that is up to 64 blocks old | It would spare the word when three servers fail within seconds of each other. But a home from a copy of that age would pass too. Not built. |
| Demand the marked block before the copy counts | The second design. A server can save a block, and die before its own precommit reaches a peer. With only five running, nobody could then decide that block. The copy now says from which height it is whole. |

A hostile review of the design found that a mark whose write had failed would later be believed. Such a failure used to be a warning, and is now a disk error.

## Cost

- A needed server waits if its home is lost too, or if a block was decided after it last signed. That takes three faults at once. The second case is easy to meet: two tests stopped three servers one after another, and met it. `TestWipedFifthServerCatchesUpAndKeepsExclusions` now has an operator for that.
- Two liars can keep a lost server out while blocks come, by passing only their own.
- Five lost homes need three words, where one was enough.
- Each vote has a third sync, beside the first. Seven servers on three cores and one disk took a median of 26, 30 and 32 ms to commit a statement before, and 30, 32 and 32 ms after. Those are alternate runs of 80 statements on a busy machine.
  The copy does not share the mark's sync, because the mark is what shows that a file was cut short.

With three data folders wiped or rolled back under load, in 19 faults, no server was named for signing twice, and no operator was needed.

## What stays open

A home that is put back to a copy from the very last block, with the data lost too, passes for the true one. That is a rolled-back machine, and no rule can tell.

## Test

`TestNoLossMakesAServerSignAStepAgain` plays 1,000 seeded histories of a model, with two liars, crashes between writes, and any number of losses. It repeats no step in about 4,000 losses.
`TestTheModelFindsEachWeakerRuleForALoss` shows that it finds both old faults, and three weaker forms of the new rule.
`TestANeededServerSignsNoStepAgain` and `TestAnOldBlockReleasesNoLostServer` use real engines, and fail without the fix. `TestANeededServerAsksForTheWordOnlyWithoutItsVotes` has the status and the word.
