# The desk missed some words as they were written

**Found by** a model that wrote none of the code. `والد*` missed *والدي*, `بالغ*` missed *البالغين*, and `acme` missed *Acme™*.

**Cause.** `query.Words` takes off what looks like an article if two letters remain. A prefix can be too short for that, so it and the indexed word began differently.
And folding turned ™ into letters before the text was cut into words.

**Fix.** A sign that folds to several letters is a word of its own. The index also has each form that a word has on the way to its bare one, and the word with such a sign joined on. Those are in no phrase.

**Cost.** An Arabic word with an article takes one more term. The index has a new format.

**Test.** `TestASearchFindsAWordAsItIsWritten` failed before the fix.
