# Upgrading between eras

**Result.** A federation of cd2b45a upgrades by one command for each operator, `vote upgrade`. The old program ends its own era, and a fence keeps it out of
the next. The new program begins that era from the era snapshot. It replays no old block and finishes no old round, so the ledger's rules for rounds can be rewritten freely.
[`internal/upgrade`](../internal/upgrade/doc.go) is all that knows the old bytes. [The changelog](../CHANGELOG.md#upgrading) has the procedure.

## The problem

Until cd2b45a, an upgraded server replayed the old program's blocks. So each new rule had to begin at a block that the old program could not have written.
That took the statement Upgrade, a dozen gates, and flags in the snapshot. It caused bugs 80, 97, 121, 223 and 260. It could not survive a rewrite of the rounds.

cd2b45a cannot be changed. It can end an era, but it begins the next within milliseconds, and refuses a change that changes nothing.

## The options

Only the last was built. The others were judged from the code.

| Option | Why not |
| --- | --- |
| Keep the gates | Every old rule stays for good, and the new program must finish old rounds. |
| Stop all seven, and convert each ledger offline | A snapshot is up to 199 blocks old, so the old rules must replay the rest. The seven stop at different heights, and must then agree without a log. Two rounds are always open, with saved posts, and one may have its tags out. |
| Vote for a change, and stop each server by hand or by a watcher | A race of milliseconds, which five of seven must not lose. |
| Change to a period of an hour, and stop at leisure | That era opens with two records under the old rules, and takes enrolments. Ending it needs a second succession, made without a log. |
| Ship a bridge release that can stop at an era's end | Clean, but it is a second upgrade for all seven, and a program to keep. |
| **Fence the old program out of the next era** | Chosen. It rests on one detail of a program that can no longer change, and a test runs that program. |

## The fence

In a new era, cd2b45a first saves the succession in `federation.toml`. It then writes `data/may-begin`, through the name `may-begin.new`, and only then erases its old log.
If that name is a folder, the write fails and the program exits. It does so again at each start.

A fence at `era.toml.new` would have let the old program erase its own log. But with a home that could not take the succession, nothing would then be left of it.

`vote upgrade` puts up the fence before it casts the vote. Five voters include three honest ones. The other four cannot commit a block, so the old program never runs the new era.

The change is the minimum crowd plus one. A period that is a millisecond longer would have done too, but would move every deadline off the clock's half minutes.

## Why nothing is lost or doubled

- **No second history.** The next era is the one that five signed in the old log. It keeps its ID, so `progress`, heads and the rules for a lost log apply to it as ever.
- **If operators bypass the command,** five old servers may run the new era. Publishing there leaves blocks with three honest servers. The new program refuses their folders, and the other four are too few.
- **No round is opened twice.** Five sign only with every round of the era on disk. The new program knows no old round but by its record.
- **Saved posts.** The last two rounds run as usual. Clients settle them from the records, with either program.
- **The permit** to begin the log goes to each server that comes from an ended era with all its votes, as at any change. At first only fenced servers got it. But two liars could vote and then fall silent, and the two honest servers that had not voted would have counted as lost.
- **No way back.** The log's files have format 2, which cd2b45a refuses.

## What it costs

- A fenced server exits, and no longer hands out the succession. So a server that missed the era's last block stays frozen until its operator starts the new program. In the test's runs none did.
- If one or two servers are fenced and another change carries, they drop out until the upgrade. Each can go back: delete `data/log` and the fence, and start the old program.
- The era snapshot's hash is in the succession. So its old bytes stay on disk for that era, and are converted at each reading.
- The era snapshot now has a layout of its own, with nothing about rounds. Whoever changes it must change `upgrade.EraSnapshot`, and the stored fixtures will say so.

## Deleted

Commit cd2b45a has all of these.

| Rule | Its tests |
| --- | --- |
| Upgrade, its gates, and `FitsMembers` | `TestAnOlderProgramsBlocksKeepTheirRules`, `TestAnUpgradeBeforeTheOpeningCoversTheFirstRound`, `TestTheNextEraIsUpgradedToo`, `TestTheUpgradeIsSubmittedAfterEachBlockUntilItCounts`, `TestNoKeyIsSubmittedBeforeTheFoundingWouldWait`, `TestAnOlderProgramsSnapshotMayLackAnAdmission` |
| `CountsAudits`, `remembers`, `repeatAudit` | `TestStatementsPlantedBeforeAnUpgradeDoNotSplitTheLedger`, `TestOnlyThreeAuditsInOneBlockBeginTheCount`, `TestTheFirstAuditIsSubmittedAfterEachBlockUntilItCounts`, `TestTheFirstAuditedRoundsAdmissionsAreRemembered`, `TestPlantedStatementsChangeNoAdmissionInAnOlderLog`, `TestAnOlderLogReplaysToTheSameState` |
| `isOutvoted`, `VotesAgainst` | `TestAnUpgradeDoesNotSplitTheVotesOnAThinRound`, `TestVotesAgainstAVerdict` |
| Replacing a ClockVote | `TestClockVotesPlantedBeforeAnUpgradeLeaveNoLastingTrace`, half of `TestOnlyALaterClockVoteReplacesAPendingOne` |
| A snapshot's flags and optional parts | `TestASnapshotsUpgradeNamesARound`, `TestASnapshotHasNoEmptyClockState`, `TestASnapshotLeavesOutAnEmptyListOfAudits`, `TestASnapshotLeavesOutAnEmptyListOfEndVotes` |
| Reading CometBFT's own log of votes: `rotatedWALs`, `backsLock` | `TestAnOlderProgramsIgnoredVotesDoNotHideAMajority`, most of `TestAnOlderProgramsVotesAreTakenOver` |
| The `progress` file of `lanternwall/2` | `TestAMarkInTheEarlierFormIsTakenOver`, which now has today's form |
| An `owner` file with one line. cd2b45a has rewritten each | |

**A surprise.** Most tests of a server's vote to close never logged Upgrade. So they ran under rules that no federation had, in which Absent counted for nothing.
Without the gate, 21 cases never voted, because their log never took the server's Absent. It now does. Their limits are unchanged.

## Kept

- `Addresses.OrderAddress`. It is under the signature of every stored card, and a field of a public package.
- Lists of withheld posts without the closing line. cd2b45a does not rewrite them, and operators may write them by hand.
- The ignored settings `order` and `slow_log`. `server.toml` is the operator's, and cd2b45a accepted them.
- `fallbackVersion`, which is how an old client learns that it must upgrade.

## Tests

`TestAFederationOfTheLastReleaseUpgrades` builds cd2b45a from git, and follows the procedure with real servers and clients. One server is away, and one is given the new program too soon.
It took 26 s on four cores, beside the two builds. The other tests in that package read era snapshots, a vote and a log that cd2b45a made.

Once, by hand, the same test began with b1f8cdc, had whole tables, changed its era under cd2b45a, and restarted a fenced old server. It passed.

Three federations were later upgraded by the changelog alone, with the real old programs:

| from, and to | what it had | result |
| --- | --- | --- |
| b1f8cdc, by way of cd2b45a, to 8cb11320 | nine members, a removal, a cancelled invitation, a mirror, three withholdings, three waiting posts, and a saved post whose round the stop aborted | All whole. Every old round was equal, and verified. The four posts asked for their owners' word |
| cd2b45a to 8cb11320 | the same, but the saved post was in the era's last round, and two operators did not vote | All whole. The three waiting posts had missed 20 rounds, and asked |
| cd2b45a to a866749e, with a period of 65 s | five posts queued in one client | Two came out before, and three by themselves afterwards, once each |

Each post that was sent again came out once, except two that still waited for a crowd of 100.
The changelog had said to give out the new client first, and not when to start it. One that starts too soon cannot post, and its folder cannot go back.

## From 77fa7de7

Batches and dealings changed the messages and the ledger's rules, but the program still called itself `lanternwall/5`. It would have talked to 77fa7de7, and tried to read its log.

| What | Version |
| --- | --- |
| The protocol | 6, from 5 |
| The log's files, the ledger's snapshots in them, and its requests | 3, from 2 |
| Statements, of which three kinds have a new meaning | 2, from 1 |
| `data/rounds` | None of its own. A change of era erases all but the record, whose form is the same, and each program refuses the other's log before it reads a round |
| Era snapshots, keys, `progress`, `progress.votes`, archives, mirrors, `withheld.toml` | Unchanged |

**The first fence does not hold 77fa7de7.** That program takes it down whenever it opens the data folder, as the last step of its own upgrade.
So there is a second, at `era.toml.new`. By then the old program has saved the succession, written the permit and erased its log, and has signed nothing in the new era.
Its cost is the one named above: a server that cannot write `federation.toml` just then keeps no trace of the succession, and must learn it from a peer. So [`vote upgrade` checks that file](bugs/bug-1241-succession-saved-nowhere.md).

Both old programs read the same vote, and a 77fa7de7 server may hold an era snapshot in cd2b45a's bytes. So the direct upgrade from cd2b45a stays, at the cost of one name in a list.
A fence can still be [lost in a move](bugs/bug-992-fence-lost-in-a-move.md).

Not run: a lying server during the upgrade, an upgrade under load, and systemd's restart.
