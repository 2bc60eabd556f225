# Withholding a post of the newest round could halt the bulletin

## How it showed

A fault let only some servers publish a round. Their operators withheld one of its posts. The other servers then never published that round, though they had all its texts.

## Cause

A server that has published a round signs it no more, so its copy may have the only five signatures. Peers ignore a copy with a withheld text until five servers have the round.

## Fix

A server that has the confirmed record fills the copy's gaps from its own texts. A copy that is still incomplete is ignored, as before. The kind of table plays no part.

## Cost

One more parse of the record, for such a copy only.

## Test

`TestWithholdingTheNewestRoundDoesNotHaltTheBulletin`.
