# A reader lost servers that all moved just after an outage

**Found by** the tester of [bug 278](bug-278-moves-during-outage.md), whose fix left this case.

**Cause.** The outage had used up each server's search for new addresses, and the next was 45 s away.

**Fix.** While three servers or more have failed lately, the failure of one that was answering starts a search. Searches stay 5 s apart.

The same function indexed a list of seven by the number of a source. So a reader of eight mirrors crashed when the eighth failed.

**Cost.** Beside two failing servers, a third that comes and goes makes each reader ask for seven small files every 5 s.

**What has no fix** (`all-moved`). If every server that a reader knows moves between two searches, each address that it has is dead. It can reach nobody who knows a new one, however often it asks. Its owner must fetch the federation's file.

**Tests.** `TestAReaderFollowsServersThatAllMoveAsAnOutageEnds` and `TestAReaderOutlastsMoreThanSevenMirrorsThatFail`. Both failed before the fix.
`TestAReaderFollowsServersThatAllMoveDuringAnOutage` is marked as expected to fail.
