# A damaged outbox under a running client lost its posts

Found by a model that wrote none of the code, while it tried to break the fix of two clients in one folder.

**How it showed.** One bit of `outbox` flipped. The client stopped saving and advised a restart, which dropped the only sound copy. Before that fix, the next write had mended the file.

**Cause.** That fix took any other content for another client's file.

**Fix.** A file that is still the same file, under the same lock, is written again from memory.

**Cost.** A backup that is copied over a running client's files, in place, is overwritten.

**Test.** `TestAFileThatIsDamagedUnderARunningClientIsWrittenAgain`.
