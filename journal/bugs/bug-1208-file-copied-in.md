# A server that was given a later federation file compared no ledgers

**Found by** a model that wrote none of the code, by reading. A test then showed it: a server with the true history joined a second one that had lost a member.

**Cause.** [Bug 902](bug-902-fork-across-era.md)'s comparison is made by a server that runs the earlier era. One that starts with the later file never runs it. It kept its log, and compared only heads.

**Fix.** Such a server has to fetch its era's snapshot. Before it saves that, it replays each log that it has set aside, and stops if the snapshot does not continue one.
Running the earlier era first was rejected. That opens the archive with the older file, and lets the server sign in a log that it knows to have ended.

**Cost.** One replay for each such log. A log that cannot be read stops the start, until it is mended or moved away. The earlier era's secrets are erased before the comparison, though not its log.

**Two more kinds.** A log of under 200 blocks needs its era's first ledger, which was erased on leaving that era. Beside a log that is set aside, that snapshot is now kept, as `data/aside-bequest-N`.
A log whose folder was a link was not listed among those set aside, and now is.

**What is left** (`old-log-uncompared`). A server that missed an upgrade keeps the older program's log, and does not compare it. That hides a second history only if it lost no round, and it takes three servers that lied or went back in time to make one.
Nothing was built for this. These were judged from the code:

| Option | Why not |
| --- | --- |
| Replay the old blocks | That needs the old rules, which [the upgrade exists to drop](../upgrading.md) |
| Compare the log's last snapshot | 77fa7de7's begins with an era snapshot, so that could be read. But it is up to 199 blocks old, and a history that lost no round has lost only its newest blocks. Misreading it would stop a sound server for good |
| Compare the hashes of blocks | The others erase their trails with that era's log |

**Tests.** A case of `TestASecondHistoryIsNoticedAcrossAnEra`, and `TestAYoungLogThatWasSetAsideIsCompared`, failed before their fixes. `TestALogThatWasSetAsideProvesNoSecondHistoryWhereThereIsNone` and `TestOnlyAWholeLedgerOfAnEarlierEraIsCompared` have the sound cases.
`TestAnOlderProgramsLogIsCompared` is marked as expected to fail.
