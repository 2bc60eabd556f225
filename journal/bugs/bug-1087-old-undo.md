# An upgrade reverses cd2b45a's last undo (open)

A model that wrote none of the code found it on the real programs. No fix was tried, for lack of time.

**Cause.** That program lifts by deleting the entry. To the new one that looks like a restored list, which must lift nothing.

**Test.** `TestAnUndoByTheOldProgramOutlastsTheUpgrade`, marked `old-undo`.
