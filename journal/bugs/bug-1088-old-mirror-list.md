# The new `withhold` locked a mirror of cd2b45a out

A model that wrote none of the code found it on the real programs.

**Cause.** [Bug 990](bug-990-withhold-before-upgrade.md)'s check knows an old folder only by its log. A mirror and a moved home have none.

**Fix.** In a folder that has not been [adopted](bug-1087-old-undo.md), the command writes the old form, which every release reads.
Refusing was no option, since a mirror of 6a51bb91 that has withheld nothing looks the same.

A tester found that the first version lifted every earlier post, if the list had been lost too. A new list in the old form now begins with the archive's notices.
If those cannot be read, it has today's form, which lifts nothing.

**Cost.** Such an entry has no serial.

**Tests.** `TestWithholdLeavesAnOldMirrorAListThatItCanRead` and `TestWithholdingAfterALostListLiftsNothing`.
