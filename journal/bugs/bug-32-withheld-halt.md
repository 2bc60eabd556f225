# Withholding a post of the newest round could halt the bulletin

## How it showed

The review of b1f8cdc found it.

A fault let only some servers publish a round. Their operators withheld one of its posts. The other servers then never published that round, though they had all its texts.

## Cause

A server that has published a round signs it no more, so its copy may have the only five signatures. Peers ignore a copy with a withheld text until five servers have the round.

## Fix

A server that has the unsigned record fills the copy's gaps from its own texts. The kind of table plays no part.

A review found that this was not enough. If three operators withheld the post and the other two servers that had opened it were lost, nobody could fill the gap. The round was confirmed, so it could not be voided either.
A server now also takes an incomplete copy once three peers have sent one. Two liars are too few.

That alone would have let two liars and one such operator destroy a text. With two servers that lack the text they make five reports, and the others would then have erased their records.
So a server now keeps its unsigned record, and nothing else of the round, until its own archive has the round.
A second review found that the end of an era still erased it, so a server that slept through the change lost its texts. Now the record outlasts the era too.
See `TestTheRecordOutlastsItsEraUntilTheArchiveHasIt`. A server that loses its seat still erases everything.

## Cost

One more parse of the record, for such a copy only. A server that is behind keeps a published round's texts in one more file until it has caught up.

## Test

`TestWithholdingTheNewestRoundDoesNotHaltTheBulletin` and `TestARoundWhoseTextIsWithheldWhereverItIsLeftDoesNotHaltTheBulletin` have real servers.
`TestTrapOnlyThreePeersNoticesEndTheWaitForAText`, `TestTrapAServerKeepsItsTextsUntilItHasTheRound` and `TestOnlyTheRecordOutlastsErasureAndOnlyUntilTheArchiveHasIt` have the rules.
