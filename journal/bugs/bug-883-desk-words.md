# Bug 883: the desk misses some words as they are written (open)

**Found by** a model that wrote none of the code. `والد*` missed *والدي*, `بالغ*` missed *البالغين*, and `acme` missed *Acme™*.

**Cause.** `query.Words` takes off what looks like an article if two letters remain. A prefix can be too short for that, so it and the indexed word begin differently.
And folding turns ™ into letters before the text is cut into words.

**The fix to try.** Index each form that a word has on the way to its bare one, apart from the terms for phrases. Cut at a sign that folds to several letters before folding,
but not at circled letters, which spell words. Both change the index's format, so do them together, and desks rebuild once. No fix has been tried, for lack of time.

**Test.** `TestASearchFindsAWordAsItIsWritten`, marked `desk-words`.
