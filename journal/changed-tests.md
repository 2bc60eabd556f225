# A check of the tests that changed after cd2b45a

A model that wrote none of these changes read every test that was changed or deleted between cd2b45a and 69553db4. The verdicts are model-labelled, and come from reading unless a run is named.
Two tests were weaker without need, and are strict again. Others are weaker because a rule or a budget has changed. Tests that only gained cases, or only follow a new name, are not listed.

## Weaker without need, and restored

| test | how it was weaker | now |
| --- | --- | --- |
| `TestChaos` | Its servers got marks, so a wiped one always had the copy of its votes. No run lost a whole home. | A seventh fault loses the home, and gives the word. Nine runs passed, with 16 such faults. |
| `TestNoSnapshotOfASecondHistoryIsTaken` | A server that only lags got the word whenever it asked, even where blocks were to be had. | It gets the word only where the blocks are pruned. |

## Weaker, for a reason

| test | how | what covers it |
| --- | --- | --- |
| The drill's keeper gives the word | It refuses while a missing server is well, so seven that restart together get none. But it gives the word for `lost` and `snapshot` with all seven there, and the history does not record a word. A server that asks needlessly for those would pass a drill. | `TestWhenAStartingServerMaySign`, `TestAServerThatWasAwayDuringRebuildsNeedsNoWord` |
| The drill's members, the power cuts' clients and the simulation's clients send a `Missed` post again | None checks that 20 rounds were missed. A client that asks too soon would pass. Other reasons still fail a drill. | `TestAPostIsKeptOnceItsClientHasMissedTwentyRounds`, `TestOnlyPublishedRoundsThatAPostHasWaitedThroughCountAsMissed` |
| `TestACrowdThatGrowsSlowlyDoesNotPointToAnOldPostsSender` is replaced | The new test checks the question after 20 rounds, and not the number of suspects. A shorter attack still works. | It is in the README's limits. The old test failed, under a mark. It has since been [brought back](bugs/bug-225-growing-crowd.md#test). |
| CI's race step has the simulation's random schedules, and not its scripts | A race that only a script reaches is no longer looked for. The scheduler runs one task at a time, so only goroutines inside a task could have one. `.ci/run race` alone now leaves out the client: that is in `virtual_races`. | The server's tests have voiding and both kinds of table, with real goroutines. |
| `TestDemoFromPostToMirror` | An altered round may now be called `cannot be checked`. Its hostile text goes past `post`. | The command must still fail, and say not to rely on the round. |
| `FuzzParseInvitation`, `FuzzPlain` | They allow text round an invitation, and direction marks in right-to-left text. | Those are the new rules. |
| `TestAPortFullOfUnreadRepliesKeepsTheWebInItsBudget` | Its limit went from 100 MB to 200 MB, and it lost its mark. It takes 141 MB, so it would still fail the old limit. The three tests of hostile texts now measure a mirror, and no server. | Nothing. [The budget was raised](bugs/bug-385-web-budget.md), and the threat model says so. They do now check that posts are served. |
| `TestASiteThatIsNotUpToDateCallsNothingNewestOrMissing` | The front page and search may answer in doubt. | They then have a notice, and call nothing the newest. The API and the feed still answer 503. |
| `TestTheReadmeListsExactlyTheMarkedBugs` | A mark may now be named under the limits. | Each mark still needs its line. |

## As strict, or stricter

| test | verdict |
| --- | --- |
| The log's test cluster gives the word | As strict. It does so only for `missing`, while a server is stopped. That cluster had a patience of zero, which was the same. Tests with a longer one now set `noOperators`, or wait for another cause. |
| The server's test cluster gives the word | As strict. It stands in for the timer, and only for stopped servers. A run with a line for each word showed only the cause `missing`, each time with one or two stopped. `TestOldDisksDoNotBeginASecondBulletin` gets the word too, so it relies on marks alone. The word for `votes` could hide a useless copy of the votes, but `TestANeededServerAsksForTheWordOnlyWithoutItsVotes` has no such operator. |
| The same cluster's operator | It takes the round from the waiting server, so it could not see [bug 400](bugs/bug-400-word-and-archive.md). That bug's tests take it from outside. |
| `fresh_answers` | Stricter. It allows nothing, and every answer is recorded. The fixture "a little late" was valid only by the allowance. "After a wipe" names round 6, which is the newest at that time. |
| `stale_test.go`, deleted | As strict for "nothing to vote on", which `TestAServerAsksAfterTheQuestion` has with real servers. "A vote is cast" has no test of its own now. Both read the one status that `findVoter` confirms. |
| `asleep_test.go`, deleted | Stricter. A mirror keeps no age. `TestAMirrorAsksAfterTheQuestion` replaces it, and the circle's test no longer waits before it asks. |
| Older programs' tests in `ledger`, `round` and `order`, deleted | Their rules are [gone too](upgrading.md#deleted). The two tests of present rules in `ledger/upgrade_test.go` moved to `room_test.go`. The check of an era snapshot's hash moved to the server. `Continues` now compares admissions always. Forged votes in the file keep a test. |
| `client/upgraded_test.go`, three tests deleted | Stricter. Real folders of both commits replace them, and such a post never goes without the word. |
| `sendMissed` in the client's tests | As strict. It follows an absence of 20 rounds or more, and releases no other reason. The comparison of traces now covers the word too. |
| The page's interruption test | As strict. The added sentence is only that of a waiting post in its time to cancel. A lost or kept post still fails. |
| `TestWhenAStartingServerMaySign`, and the other tests of a start | Stricter. Each wait of a fixed time became one without end, and four marks are gone. `TestWaitingForSoundServersUsesUpNoTurn` went with the turns. `TestNoMoreLostServersVoteThanAreNeeded` now leaves the number to the operators, as the product does. |
| `TestSixSoundServersGoOnWithinTwoPeriodsOfTheWord` | Stricter than the marked test before it: it waits for a round. Its clock begins at the third word, and leaves out time for which the process did not run. |
| `TestAMarkOutlivesATornWrite` | Reversed on purpose: a mark that cannot be written now stops the log. |
| A round's tests that second `Absent` | Stricter. They now run under the rules that a federation has. |
| `TestASeizedKeyDoesNotProveWhoSentAVoidedPostAgain` | Stricter, and without its mark. |
| `in_parts` in `.ci/run` | As strict. Every test, fuzz seed and example is in one part, and a failed listing fails the step. |

## Narrow claims

A model that wrote none of these changes read the tests that were changed or deleted between 280cb312 and db0e631f. The verdicts are model-labelled, and come only from reading: nothing was run.
Of the arithmetic's tests and the ledger's tests of hashes it mostly compared names and failure messages. It did not compare the kernels' tests, the test vectors, or the round's and the simulation's fake servers and disks.

### Weaker, and to be restored

| test | how | what would restore it |
| --- | --- | --- |
| The workload `widening` | It was changed after its first run failed. The reason given fits the code: a liar tells a former colluder the truth, and the checker wants that one to name it. But the restarts now come beside a dead server, and not a liar. So no restarted process meets false shares. Only the simulation has that. | Restored as *widening-liar*, outside CI. [The checker was wrong](bugs/bug-1121-liars-that-did-not-lie.md). |
| `TestASlowSubscriberKeepsNoPublishedRoundInMemory` | The reply fell from 2 MB to 0.5 MB, and is read in a minute, so the first round's can end by itself. Twenty pinned replies are 10 MB, under the limit of 20 MiB. The feed is too short to block. | [Restored](#restored-after-6a51bb91). |
| `TestPrivacy` | With factored tables it no longer voids a round. The old case cannot occur, but a void after the verdict can. | [Restored](#restored-after-6a51bb91). |
| The scenario of copied folders | It was new. It failed, was changed, and was [taken out](scenarios.md) with the cause unknown. | [Restored](bugs/bug-955-copies-starve-a-post.md). |
| `TestTheLargestRoundCanPassBetweenServers` | It is new, and shows less than its name. It pays the limiter, but a real fetch has only 20 s. | [That limit is gone](bugs/bug-560-large-catch-up.md). |

### Weaker, for a reason

| test | how | what covers it |
| --- | --- | --- |
| `TestColludersCannotNarrowASenderByOverfilling`, deleted | No test plays that attack to its end now. It needed an overfull round to abort. | `TestAFactoredRoundHasNoAuditedAndNoCount` refuses that verdict. `TestTrapNoProductShareBeforeTheVerdict`, `TestTwoServersCannotBisectTheCrowd` and `TestPostsThatTheWiderSheetsDoNotGiveAreKept` close the other ways. |
| `TestMemory` in `tally` | It was given a skip where streams allocate, which drops its bound on bytes there too. Its limits are the same. | `TestStreamsAllocateNothing` fails if a fast path would cause the skip. `TestMemoryStaysWithinItsBoundWhateverIsPosted` has no skip. |
| `BenchmarkWorstRound`, deleted | No test of these measures the peak at full size. | The bound is measured in a small shape. |
| The simulation's invariant 4 | An unrecovered of 1 excuses any number of missing posts in a factored round. | The record must still equal what the model peels. |
| `TestAConfirmedRoundIsSignedByServersThatCannotOpenIt` | It turns forced widening off. | `TestLiarsWhoFallSilentHalfwayDoNotStallAWidening`. |
| `TestRetries` | It skips a jammed factored round, whose post is now kept. | `TestAnUnrecoveredPostGoesAgainOnlyOnItsOwnersWord`, with and without a receipt. |
| `TestHostileInputCostsNoMoreThanItsBudget` | It stops at the posts that need no herald. | Nothing, for hostile bytes after a true herald. |
| The ledger's tests of Audited and of voiding | They use whole tables. Factored rounds have no Audited. | `final_test.go`, and the drill of stuck rounds. |
| Tests of widths, of room for members, of ballots in hashes and of the sum's lengths, deleted | Their rules are gone. | `TestFactoredTermsHaveNoCapacity`, `TestEveryNumberCanBeTakenWithFactoredTables`, `TestHashesLastFromTheCloseToTheEnd`, `TestOnlyTheVerdictsSumIsAdopted`. |

### As strict, or stricter

| test | verdict |
| --- | --- |
| The server's tests of factored rounds | Stricter. The traps run for the sheet, a slice and the wider sheets. They use two sheets and one chunk, so copies of selectors and offsets are left to other tests. |
| `TestPrivacy`'s factored oracle | Stricter. It allows no share of a reveal before five votes, and names those of the widening. |
| The cut-off tests | As strict. The margin is still a thousandth of a period, and 0.22 is the documented time. The widest table's case went with its rule. |
| The tests on slow lines | As strict. Every rate and censor is kept. Uploads are smaller, so they are easier to pass. |
| The drill of stuck rounds | Stricter. Exactly the posts sent to the voided round must be kept, and one at least. It no longer looks at unrecovered, which should be zero. |
| The drill's checker | Stricter. No overfull factored round is excused. |
| The simulation's scripts and invariants | Stricter. They add finality, seeds on disk before a vote, and no triple opened twice. The script of a source that is kept out now checks that it is. |
| The simulation's coverage goals | Stricter. False shares, withheld shares and restarts count for each kind of reveal. Restarts were made likelier in a widening's checks, and no goal was dropped. |
| `TestOneServerOnAForkedLedgerExposesNoSender` | Stricter. It no longer carries out the attack, but fails on any share from the forked server. |
| `TestTrapNoProductShareOfTheTextsBeforeTheVerdict` | Stricter, as `TestTrapNoProductShareBeforeTheVerdict`: it covers every reveal. |
| The two tests of fresh coins and zero shares | Stricter, as `TestTrapEveryStreamIsFreshAndDependsOnEachContribution`. |
| The tests of peeling | As strict, with the new sheet's numbers. Every byte must now be zero. |
| `TestTheLastRoundsOfAnEraCanBeConfirmedOrVoided`, `TestTheTextsWaitForThisServersProductShare` | Replaced by `TestTrapAnEraFreezesOnlyWhenItsLastRoundIsFinal` and `TestAHashThatARestartLosesIsSubmittedAgain`. |
| `TestTrapTheLargestRoundIsTooLarge` | Stricter: 500,000 posts. |
| `TestUselessRoundsAreReadSlowly`, and the hostile JSON values | As strict. Both follow the larger round. |
| `.ci/run` | Stricter. It adds the scenarios, a drill, and two narrower paths of the arithmetic. The server's race tests are only dealt out. |

`TestAnOlderProgramsBlocksKeepTheirRules` went earlier, [with its rules](upgrading.md#deleted): an older program's log is erased at the upgrade. `TestAnOldEraSnapshotKeepsAllThatItHad` covers what is carried over.

## The changes with bugs 850 to 993

A model that wrote none of them read every changed test. It found these weaker, and each was restored as it proposed. Nobody read the restorations.

| test | how it was weaker |
| --- | --- |
| `TestCopiedFoldersRepeatNoPost` | Its copies ran for longer. Both lengths are played |
| Every scenario | It excused a post that was kept for a copy. Only one with a running copy does |
| `FuzzPlain` | It allowed a mark of direction in texts that need none |
| `TestDamagedArchiveIsReported` | It did no damage before a start |
| The upgrade's rehearsal | It took any folder for the fence |
| The lists of checks | Four checks had been rewritten so that the search missed them |

The search also misses the limit on a peer's connections, which was not restored. `TestAPeerKeepsOnlyItsNewestConnections` tests it, in place of `TestAPeerGetsOnlySoManyConnections`.

## The changes with bug 1011

The first three have [their causes](bugs/bug-1011-three-tests-raced.md). The others were found by reading, and most were not seen to fail. Their bugs last for ever, so waiting hides none. These verdicts are the author's.

| test | change |
| --- | --- |
| `TestNewsOfAStallIsSpreadOut` | On one core, all must still hear in the same instant. On several, the link may gather for its 20 ms. In both, each status must now bear the time at which the stall ended |
| `TestOnlyTheOperatorsWordOnTheNewestRoundCounts` | It judges the status that it waited for, by the same words. It also waits until no peer is ahead |
| `TestAServerAsksAfterTheQuestion` | It asks once five servers have the enrolment or the motion, where it waited for one. That demands less, and is what the protocol promises. The part on rounds is unchanged |
| `TestAStoppedEngineLeavesNoGoroutine` | It waits for the goroutines to end, where it slept for 3 s |
| `TestThePageOutlastsSleep` | It waits for "Published", where it slept for 5 s |
| `TestAFrozenTerminalDoesNotKeepAPostFromBeingCancelled` | It waits for the reply while the terminal stays frozen. The start, the post and the cancelling had 5 s together |
| The two tests in `lost_votes_test.go`, and `TestTrapLostVotes` | Each waits for the hold that it judges, where it read one status. A late report changes that for a moment, and one of the two failed so under random pauses |
| `TestStatusNamesAClientPortThatNobodyCanConnectTo` | It waits for the advice, where it read it once after five rounds. `TestAPortCountsAsShutOnlyWhileItsServerIsUp` times the probes, in virtual time |

`TestAClientThatDoesNotReadDelaysNobody` failed by 20 ms when its link was made to write each frame alone. It now runs on one core, and still allows no delay.

`TestLiarsCannotDrawOutARepair` failed once under random pauses. A server waits one period for a body and then hangs up, and the tests' client took that for success.
Delaying one body by 2.2 s gave the same message. That client, which most tests of the server use, now offers again after a hang-up, but only if a period has passed.

## The changes with the desk's and the source's fixes

`TestNoOutboxOpensAcrossAChangeOfPassphrase` asked for success from a change that was cut short, which was [bug 1052](bugs/bug-1052-lock-before-the-new-key.md). It now asks for an error, and checks the rest as before.

An export now fails while its desk is behind ([bug 881](bugs/bug-881-desk-behind.md)). So the desk's fixture waits until it is not, and `TestAKilledDeskLosesNothing` asks for partial exports, which are what it had before.

`TestStatusCountsPeersWhoseFrontsHaveFailed` lost its mark, and now waits until both peers are named, since [that news](bugs/bug-888-unseen-fronts.md) takes a moment. Nobody else has checked that yet.

## The changes with bug 212

`TestLiarsCannotHoldARoundOpenByWithholdingNames` and `TestAnAdmissionToTheNextRoundDoesNotLetACopyRepeatAPost` need an upload that stays at four passes. Since [the bypass](bugs/bug-212-unnoticed-loss.md), withholding its batch no longer does that. So the member also spoils three MACs. They demand what they did.

## Changed for the rescue of whole tables

The author of [the rescue](rescue.md) wrote this list. [A second reader](#a-second-reading-of-the-changes-after-043aab6b) checked it, and compared most deleted tests only by name.

| test | change |
| --- | --- |
| `ledger/jam_test.go` | It used a private copy of the verdict. `simulation/rescue_test.go` plays such attacks on real rounds, with a far smaller table, and demands every post |
| `ledger/terms_whole_test.go`, `TestChanceIsExact`, `TestTrapChanceIsThatRoundsOwn` | The chance and the growth are gone. New tests demand that neither comes back |
| `TestTheSenderOfAJammedPostIsToldSo`, and the jammed cases in `client` and `outbox` | An unrecovered post is now kept with either kind of table |
| The tests of the founders' question, and of the door's warning | Both are gone |
| `TestOverfull`, `TestTrapJammedTextStaysClosed`, `TestPrivacy/whole` | They demand a rescue. `TestTrapNoTextBeforeTheVerdict` now has a table that decodes |
| `TestTrapElementOfQInABody`, `TestDamagedRecordDoesNotTakeLaterOnesWithIt`, `until7HasAll` | They allow for contributions, in the next round too |
| The drills' checker, *jam-whole*, *overfull-whole*, *quiet-whole* | They excuse no overfull round and no unrecovered post |

| deleted | replaced by |
| --- | --- |
| The three `TestJammers…`, `TestTheRecordCountsEveryPostThatAJamCatches` | `TestJammersKeepNoPostOutOfAWholeTable`, `TestNoVerdictOnAWholeTableLeavesPostsOut`, *jam-whole* |
| `TestColludersCannotCountWaitingPostsByOverfillingAWholeTable` | `TestColludersCannotAbortAWholeTableByOverfillingIt` |
| `TestByDefaultPostsTakeTurnsInATide`, `TestChanceIsExact`, `TestTrapChanceIsThatRoundsOwn`, `TestTrapSpammersCannotDriveTheChanceToNothing`, `TestJamGrowsTheTable`, `TestOnlyACleanlyCarriedBurstIsIgnored`, `TestOverfullWorkload`, `TestSteadyLoadKeepsTheTable`, `TestTableGrowsOnlyForALastingBurstAndReturns` | `TestNoLoadGrowsATableBeyondItsCapacityOrMakesPostsTakeTurns` |
| `TestQuietWorkload` | `TestAQuietTableShrinksAndGrowsBackAtOnce` |
| `TestTheSenderOfAJammedPostIsToldSo` | `TestWhatSettlesARound` |
| `TestADoorToWholeTablesWarnsOfJamming`, `TestEachFounderAcceptsThatWholeTablesCanBeJammed`, `TestOnlyAYesAcceptsWholeTables` | Nothing, since those warnings are gone |
| `TestTermsReport` | Nothing |

## A second reading of the changes after 043aab6b

A model that wrote none of them read the changes up to d9fc603f. Nobody has read the answers below.

| it found weaker | answer |
| --- | --- |
| The checker's excuse for stranded clients | Taken back. It is a violation, with [a narrow mark](bugs/bug-1120-surge-starved-its-clients.md) in two drills |
| The limit of 300 KB in *overfull-whole* | It is 300 KB again. An excess that late receipts explain, round by round, is marked `short-of-cpu`. That cause is inferred |
| *jam-whole* need not have jammed | It demands a rescue |
| Two tests of the page had no limit left | They have 30 s, where they once had 5 |
| `TestDamagedRecordDoesNotTakeLaterOnesWithIt` damages one round's files | Those are the files that it always damaged. The next round now has contributions, and would give a second warning |
| Three tests of status and of the engine wait for up to three minutes. The tests' client offers again after any late hang-up. `TestPrivacy` widens no rescue. A killed desk is not shown to become current | Left as they are |

`TestAnOldEraSnapshotKeepsAllThatItHad` no longer wants a grown table to stay grown, since none grows.
`TestServerWithoutItsKeyRepairsOnlyRoots` and `TestRestartedServerPassesOnlyWhatItTakesAgain` took any pass for one of a client's upload. Whole rounds now have contributions, so they look at the uploads' batches.
The simulation's checker panicked at four seeds of 11,600. A server may now be asked for a pending contribution's roots before any disk has its batch. That check waits for the batch, without which nothing is admitted.

## Restored after 6a51bb91

| test | change |
| --- | --- |
| `TestPrivacy` | It voids a factored round at each of its three reveals, of which only the traitors hear the product shares. No share of a later reveal may leave, and no text of those rounds may be sent again. Our first version compared whole posts, whose nonces differ, and passed with the outbox's rule removed |
| `TestASlowSubscriberKeepsNoPublishedRoundInMemory` | It passed with both hang-ups removed, and with the round left unemptied. A share now goes in one piece, and each must be cut short, which fails without the hang-ups. Its rate, rounds and limits are unchanged. Its check of the heap still shows little, since twenty shares are under the limit |
| The drills' marks for `nobody_shut_out` | Nine covered the whole rule. They now cover only clients that sent no well server an upload in time. *starve-restart* keeps the whole rule, since `thin-after-restart` may leave out others |
| The drills' operators and owners | Each word is recorded, and the new rule `needed_word` demands faults that explain it. It checks what a wait needs, and not that every such wait was unavoidable |
`TestADiskThatIsLostAsAnEraBeginsNeedsNoWord` stopped its server by failing a listener in the new era. It now holds it at the same point, just before its log runs, by a hook that does not depend on who owns the ports. It failed that way without the fix.

A row of `TestStatusNamesLastCopies`, with two liars and four peers down, wanted no note. It now wants [a note that names no post](bugs/bug-1203-hidden-last-copy.md), and still fails if the liars' post is named.

## Held-up members are weighed by the port's time

The author of [that change](bugs/bug-1030-feigned-queue.md) wrote this list.

| test | change |
| --- | --- |
| `TestLostPacketsHoldACallerUp` | **Reversed,** as `TestTrapLostPacketsHoldNoCallerUp`. Its caller drops the packets itself, which is the attack |
| `round/heldup_test.go` | Each member now has a turn's length. The old cases have that of a port that serves 5,000 in a period, and want the same votes |
| `TestTrapALargerCrowdTakesMoreHeldUpMembers` | Its cases of 4,096 are now of an eighth of the crowd. The floor is in the port's time |
| `TestMembersWhoPretendToBeHeldUpAbortNoRound`, `TestAQueueThatLetsFewThroughThinsNoRound` | Their cases of 5,000 and 1,000 pass. Each has a new case, which is marked |
| `TestOnlyAnAdmittedFragmentIsLent` | It is now `TestLongBeforeTheDeadlineOnlyAnAdmittedFragmentIsLent`, with the same body. [A bypass](bugs/bug-212-unnoticed-loss.md) borrows pending fragments, so the check `lend !admitted` gave way to the four of `lendPending` |
| The simulation's check of served roots | Stricter: only a contribution's may wait for its batch |
| `TestServerWithoutItsKeyRepairsOnlyRoots` | Stricter: server 7 may again pass nothing in that round, not even a contribution |

## The changes with bugs 1220 to 1224

| test | change |
| --- | --- |
| Every test of `client` in virtual time | Its folder has a confirmed number, as `Join` leaves it, where it was as `Create` leaves it. A client with no number now asks three servers in round 2, which broke exact counts of handshakes. It also shifts the seeded draws: `TestServersThatHangUpAreNotBuriedInHandshakes` then counted up to 71 for a limit of 48, and a case of `TestCensorsThatReadLateCostNoRound` missed the round in which its table grows. The causes are [bug 1390](bugs/bug-1390-climbing-back.md) and [a case of `kept-out`](bugs/bug-30-kept-out.md#when-a-quiet-table-grows). `TestLiarsCannotGiveANewcomerAFalseNumber` has the client with no number |
| `TestTrapWholeTablesKeepTheirOwnTimes` | Its rounds abort, since a client that deals after a published round now has a head start. It demands the same times |
| `TestCensorsThatReadLateCostNoRoundWheneverTheyRead` | The first round has lost its mark. A new case, after an aborted round, has it |
| `TestALiarCannotHaveOneCopyFoundAgainAndAgain` | Its Statuses call the client enrolled, where they left that out |
| `TestEveryTickPaintsThePageAgain` | Gone with the repainting. `TestThePageDrawsAPostsNewsOnlyForItsOwner` and `TestTrapTicksAreTheSameWithAPostAndWithout` replace it |
| Tests of the page that wait for "Published", and those that make it fail | They press Update, and read the posts from `mine` |
`TestTheSiteAnswersThroughAChangeOfEra` held the server between two eras until it had its reply, which only the next era can give. It now sends the request there, and reads the reply afterwards. It asks a front too.
`TestAnUndoByTheOldProgramOutlastsTheUpgrade` no longer insists that the command has written `notices.toml`. `TestWithholdLeavesAnOldMirrorAListThatItCanRead` no longer lets it refuse.

`TestTextsAreOverwrittenAfterACrashAndAtTheEndOfAnEra` had a retiring server overwrite a record that its archive lacked, which was [bug 1210](bugs/bug-1210-retired-erased-a-record.md). Its archive now has that round. What it asserts is the same.

`TestNoImitationPassesForARoundOfALaterEra` now deletes the archive's `rounds.era`. With that file it would pass whatever the search did.

## A second reading of the changes after 6a51bb91

A model that wrote none of them read every changed line of a test, checker or mark, up to 88c12e96. It ran none. It called the drills' marks narrower, `TestPrivacy` and the slow subscriber stricter, and no mark wider.

| it found weaker | answer |
| --- | --- |
| `TestLostPacketsHoldACallerUp` is reversed, and the floor of 4,096 is gone | That is [the new rule](bugs/bug-1030-feigned-queue.md#cost) |
| `recording.checkTexts` lets traitors read a round that is voided after its verdict | They can. Only the new cases reach that, and they demand that no such text goes again |
| The page's tests no longer show that its list updates itself | It [no longer does](bugs/bug-1223-ticks-had-the-posts.md) |
| `TestTheSuccessionIsOnDiskBeforeTheLogIsErased` shows that the file is written, and not that it is written first | It now stops one server just before that write, and one just after the erasure. It fails if the two are swapped |
| The front's list of checks lost the row for `sendStatus` | That function is now `noteStatus`. The search no longer finds the condition, and the check of a client's standing keeps its row |

Nobody has read this later change. `TestAFailedOverwriteOfAKeyIsReported` limits the size of every file that its process writes. With the whole package in one process, the log of `go test` was over that limit, and the package failed. The limit now lies about 16 MiB beyond that log.

## The change with bug 1390

`TestWhatARoundCostsAClient` judged a client that drops out by one seed, whose draws the fix shifted. It now takes [the mean of eight](bugs/bug-1390-climbing-back.md), against the same limits. That leaves 42 bytes of room, where the one seed left 66.
A model that wrote none of it found that a little stricter on the whole, and looser for that one seed, which sends 1,103 bytes for a limit of 1,100. It asked for a cap on each seed, which is now 1,115.

## The changes with bugs 894 and 1320

| test | how it changed |
| --- | --- |
| `TestAnEntrysUnloggedRostersFitWhatAPeerTakes` | An entry now packs at a peer's second request too. The test demands that, and that it does not pack at the third |
| `TestTrapNothingIsOpenedWithoutThreeContributions`, `TestNothingIsOpenedWithoutAClientAndThreeContributions` | They demanded `too_few` for a crowd that is large enough, which was the bug. They now demand no verdict, and still no share |
| The simulation's checker | It expects no verdict of such a round, and lets a server log that one error there |

## The change with bug 1346

`TestADamagedRoundIsReplacedByACopyThatCostsNoText` is about a text whose bytes are wrong for good. But it flipped only a bit of a signature, and so demanded [the loss of a sound text](bugs/bug-1346-flip-costs-last-copy.md). It now flips a bit of that text too, and demands the same.

`TestAnOldFederationFileAndALostIndexCostNoRound` passed without its check once those texts were salvaged. It now also demands that no round is forgotten.
