# A server that was given a later federation file compared no ledgers

**Found by** a model that wrote none of the code, by reading. A test then showed it: a server with the true history joined a second one that had lost a member.

**Cause.** [Bug 902](bug-902-fork-across-era.md)'s comparison is made by a server that runs the earlier era. One that starts with the later file never runs it. It kept its log, and compared only heads.

**Fix.** Such a server has to fetch its era's snapshot. Before it saves that, it replays each log that it has set aside, and stops if the snapshot does not continue one.
Running the earlier era first was rejected. That opens the archive with the older file, and lets the server sign in a log that it knows to have ended.

**Cost.** One replay for each such log. A log that cannot be read stops the start, until it is mended or moved away. The earlier era's secrets are erased before the comparison, though not its log.

**What is left.** Two kinds of log are kept, and not compared. No program replays an older program's blocks. And a log that is under 200 blocks old needs its era's first ledger, which is erased on leaving that era.
Either hides a second history only if it lost no round, and it takes three servers that lied or went back in time to make one.

**Tests.** A case of `TestASecondHistoryIsNoticedAcrossAnEra` failed before the fix. `TestALogThatWasSetAsideProvesNoSecondHistoryWhereThereIsNone` and `TestOnlyAWholeLedgerOfAnEarlierEraIsCompared` have the sound cases.
