# A server erased the record of a round that its archive could not read

**Found by** a model that wrote none of the code, by reading. A test then lost the text.

**Cause.** At a start the archive takes the texts of each unsigned record that is left. That fails for a damaged round, which only a co-signed copy can mend. The server warned, and then erased the record like any other of an archived round.
If the others had withheld a post, that was its last copy.

**Fix.** After such a failure the server keeps the records that it found. Its next start takes their texts, and the warning says to restart it.

A second tester then lost the text with real programs: `withhold` of another post shredded the kept record. It now refuses to while the archive lacks a text that the record has, and says to stop the server. On a stopped server it takes those texts first.

**Cost.** Until then the record's texts stay in the clear.

**Tests.** `TestARecordOutlastsTheDamageToItsRound` and `TestARecordIsSpareOnlyOnceTheArchiveHasItsTexts` failed before the fixes.
