# One flipped bit elsewhere in a round cost the last copy of a text

**Found by** a model that wrote none of the code, with real programs. Six servers withheld a post. One bit flipped in the seventh's copy of that round, 200 bytes from the text.
It mended the round from a peer's copy, and from then on nobody served the text. Mirrors and desks did the same.

**Cause.** Texts were taken only from an own copy that verified as a whole.

**Fix.** A notice has the post's hash. So the archive tries every offset of its damaged bytes as a post, before it stores a copy that lacks one. That covers the original, the separate file, and a newest round that a start has forgotten.

The list of withheld posts also erased a damaged round whole, at each start, before any peer was asked. If that round still parses, only the withheld posts now go.
The rest stays in the separate file under a wrong checksum, so it is never served, and older programs take it for damage too.

A second tester found [a gap in that](bug-1377-forgotten-round-cut.md).

**What is left.** A damaged round with a post that is withheld here is still erased whole if it does not parse, or if the disk is full. Nothing then says which bytes are that post's, and the erasure comes first. That is `damaged-withheld`, and `TestWithholdingFromARoundThatDoesNotParseSparesItsOtherTexts` is marked.
From reading, so it is with a damaged newest round that the list names. If several of the newest are damaged, the first that comes back without a text cuts off the rest.

**Cost.** Up to one hash for each damaged byte, only when a text is lacking. `record.Record` has the new method `Salvage`.

**Tests.** `TestDamageElsewhereInARoundCostsNoLastCopyOfAText`, `TestWithholdingFromADamagedRoundSparesItsOtherTexts` and `TestWithholdingKeepsNothingOfAnotherRoundInADamagedRoundsPlace`.
`TestADamagedRoundIsReplacedByACopyThatCostsNoText` had demanded the loss, and [was changed](../changed-tests.md).
