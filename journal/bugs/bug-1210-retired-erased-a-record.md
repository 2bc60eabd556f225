# A server that retired overwrote the last copy of a text

**Found by** a model that wrote none of the code, on real servers. One died after it had opened a round, and before it had stored it. The others withheld a post of that round, and replaced the server. Started again, it overwrote its record.

**Cause.** A change of era spares unsigned records, but retiring did not, since no retired server publishes. Nothing else could use a record either.

**Fix.** Retiring erases a record only if the archive has its round and wants no text of it, and `status` says when one is kept. A mirror in that folder fills the round from the record, and then erases it. The guide keeps records in a move.

**Cost.** Until that mirror runs, a retired disk can hold the texts of a round that was voided.

**What the first fix missed.** A second tester ran an older mirror first, which stored the round without the text. Retiring then erased the record. Records are now taken for any round that the archive has, by a mirror and at a server's start.

`withhold` on a stopped server had the same mistake, which the fix's author found by reading. It now takes the record's other texts before it erases it.

**Test.** `TestRetiringKeepsARecordUntilTheArchiveHasItsTexts` fails if retiring erases every record. `TestWithholdKeepsTheOtherTextsOfARecord` fails if `withhold` erases it first.
