# The desk found nothing for a search with `$`

**Found by** a model that wrote none of the code, with the real programs. `bribe $` missed "A bribe of $5000", and `-$` left nothing out.

**Cause.** `$` is a word to us, but was a separator to FTS5's tokenizer. It is the only such sign in ASCII.

**Fix.** The tokenizer is told so. The index has a new format.

**Test.** `TestASearchFindsAWordAsItIsWritten`.
