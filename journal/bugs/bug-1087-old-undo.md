# An upgrade reversed cd2b45a's last undo

A model that wrote none of the code found it on the real programs.

**Cause.** That program lifts by deleting the entry. To the new one that looked like a restored list, which must lift nothing.

**Fix.** A folder's list keeps cd2b45a's form and meaning until a later program has *adopted* the folder, by writing `archive/notices.toml` or a list with a version.
A mirror does that when it opens the folder, and a server once its log is current. No command does.

**Cost.** Until then a list with no version lifts what it leaves out, as it would under that program. Every archive now has `notices.toml`, even if it is empty.

**Tests.** `TestAnUndoByTheOldProgramOutlastsTheUpgrade` and `TestAnOldListLiftsNothingInAFolderThatWasAdopted`.
