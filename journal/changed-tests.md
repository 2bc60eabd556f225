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
| `TestACrowdThatGrowsSlowlyDoesNotPointToAnOldPostsSender` is replaced | The new test checks the question after 20 rounds, and not the number of suspects. A shorter attack still works. | It is in the README's limits. The old test failed, under a mark. |
| CI's race step has the simulation's random schedules, and not its scripts | A race that only a script reaches is no longer looked for. The scheduler runs one task at a time, so only goroutines inside a task could have one. `.ci/run race` alone now leaves out the client: that is in `virtual_races`. | The server's tests have voiding and both kinds of table, with real goroutines. |
| `TestDemoFromPostToMirror` | An altered round may now be called `cannot be checked`. Its hostile text goes past `post`. | The command must still fail, and say not to rely on the round. |
| `FuzzParseInvitation`, `FuzzPlain` | They allow text round an invitation, and direction marks in right-to-left text. | Those are the new rules. |
| `TestAPortFullOfUnreadRepliesKeepsTheWebInItsBudget` | Its limit went from 100 MB to 200 MB, and it lost its mark. It takes 141 MB, so it would still fail the old limit. The three tests of hostile texts now measure a mirror, and no server. | Nothing. [The budget was raised](bug-385-web-budget.md), and the threat model says so. They do now check that posts are served. |
| `TestASiteThatIsNotUpToDateCallsNothingNewestOrMissing` | The front page and search may answer in doubt. | They then have a notice, and call nothing the newest. The API and the feed still answer 503. |
| `TestTheReadmeListsExactlyTheMarkedBugs` | A mark may now be named under the limits. | Each mark still needs its line. |

## As strict, or stricter

| test | verdict |
| --- | --- |
| The log's test cluster gives the word | As strict. It does so only for `missing`, while a server is stopped. That cluster had a patience of zero, which was the same. Tests with a longer one now set `noOperators`, or wait for another cause. |
| The server's test cluster gives the word | As strict. It stands in for the timer, and only for stopped servers. A run with a line for each word showed only the cause `missing`, each time with one or two stopped. `TestOldDisksDoNotBeginASecondBulletin` gets the word too, so it relies on marks alone. The word for `votes` could hide a useless copy of the votes, but `TestANeededServerAsksForTheWordOnlyWithoutItsVotes` has no such operator. |
| The same cluster's operator | It takes the round from the waiting server, so it could not see [bug 400](bug-400-word-and-archive.md). That bug's tests take it from outside. |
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
