# The first visit after a change of era was slow, and could leave no time to cancel

**How it showed.** In a drill of 300 clients at 90 s, with visitors, one liar, and a seat that changed hands. Nine of 1,280 visits were long enough, and got no receipts.
Five were the first since the change. Three followed a visit to the same round that had ended too soon, which is [a known limit](../../docs/threat-model.md#long-rounds). One was not explained; the machine was very busy then.

**The cause.** A client that learns of a new era waits 3 to 7.5 s, so that a crowd does not rush servers that are starting. A visitor waited too, however long ago the change was.
And one that had started by the rules of short rounds made no pause, so a waiting post left within seconds. That was found by reading.

**The fix.** With long rounds, a client that has had no record since its start does not wait. The time to cancel holds across the change.

**What is left.** That drill still fails, with four of 1,280 visits. Each followed a visit to the same round that had ended between its seconds 8 and 15, when headers are made.
A client makes one header in a round, and never writes the submission to disk, so a second visit cannot send it. Every post came out once.

**The tests** are `TestAVisitAfterAChangeOfEraIsAsQuickAsAnother`, which took 5.2 s before, and `TestTheTimeToCancelOutlastsAChangeToLongRounds`.
