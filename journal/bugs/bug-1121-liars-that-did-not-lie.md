# The drill's liars crashed, and one of their floods was refused unread

Found by an independent check of the promises, and by a model that read the tests. Only the drill was at fault, and the fixes cost nothing.

**The crash.** A liar that also equivocates sends some chunks of the sheet under the next reveal's number. It then looked for the same bytes in its false slice, which is shorter, and panicked.
So two such liars had never lasted through a widening. A chunk that does not fit now gets the plain lie. `TestALiarOutlivesAChunkThatItHasMisplaced` shows it.

We first suspected that the liars misled each other about the number of sheets. They tell each other the truth.

**The flood.** In *exhaust* the liars wrote their requests for blocks by hand, with a version that had since changed. They now use the log's own encoder.

**The checker.** The workload that had crashed then ran to its end: 2,600 clients and 34,750 posts, at a period of 20 s. No client missed a round. It broke only `names_liars`, which wanted a liar named by its former colluder.
That one is never lied to, so the rule now leaves it out. The first form of *widening* had failed in the same way, and is back as *widening-liar*.
