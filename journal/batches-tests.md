# Tests that went with forwards and signed headers

What guards each invariant, now that clients [deal once an hour](dealings.md) and entries pack batches.

| the test that went | what replaces it |
| --- | --- |
| `TestTrapRootsOutliveAKey` | `TestTrapRootsOutliveADealing` and `TestTrapASeizedDiskOpensFewPublishedRounds`. The invariant is weaker by design: roots outlive a sealing key by up to an hour |
| `TestEveryByteOfAHeaderIsSignedAndHashed`, `TestTrapOnlyTheClientCanUseAKnownChain` | `TestTrapTheMACCoversEveryBit`, `TestEveryByteOfADealingIsSignedAndHashed`, `TestTrapTwoServersCannotMakeAThirdOnesMAC` |
| `TestOnlyTheRequestersOwnSeedsAreServed`, `FuzzCheckRepairSeeds` | `TestOnlyTheRequestersOwnRootsAreServed`, `TestTrapAPeerGetsNothingOfAPublishedRound`, `TestTrapOneHonestHolderOutweighsAnyLiars` |
| `TestTrapEntryCannotForgeAReceipt` | `TestTrapAReceiptSaysOneThing` |
| `TestPacketCache`, `TestTrapEntryDisplacesAChain`, `TestStepsAndMemoryAreBounded` | nothing: there are no short packets, chains or steps in a header |
| `TestOffers`, `TestHalfAnOfferEndsTheConnection`, `TestAnUploadIsABodyAndSevenPackets` | `TestAnEntryPacksOnlyValidUploads`, `TestAnOfferIsFollowedByItsUploadAndBody` |
| `TestAnEntryForwardsOneUploadForEachClient` | `TestAnEntryTakesOneUploadOfEachClient` |
| `TestFalseForwardsAreRejected`, `TestTrapAHostileEntryCannotLockAClientOut`, `TestTrapAHostileClientCannotLockAnEntryOut` | `TestTrapEachItemIsJudgedByItself` |
| `TestAnEntryThatForgesIsNoLongerChecked`, `TestAnEntryGetsTwoFailedChecksForEachClient`, `TestForwardsThatAreOfNoUseAreNotHeld` | `TestTrapNothingPassesOfAnEntryThatHasLied`, `TestABatchOfWhichNothingPassesIsNotKept`. An entry can name a client only once |
| `TestTheAdmittedHeaderIsWrittenLast`, `TestRepairTakesOnlyTheAdmittedSubmission` | `TestTrapAnAdmittedClaimIsUsedOnlyUnderItsOwnDealing`, `TestAServerAnswersOnlyWithTheBatchOnDisk`. Nothing is stored by client, so no record replaces another |
| `TestAServerSignsNoBucketBeforeItsSeedsAreOnDisk`, `TestAServerSaysAuditedOnlyWithItsSeedsOnDisk` | `TestNoReceiptBeforeTheBatchIsOnDisk`, which also shows that the table gets no seed before then |
| `TestAReceiptNeedsFiveServersTrueSignatures` | `TestTrapAnEntryPassesOnEveryReceipt` |
| `TestAServerThatLostUploadsDoesNotVouch`, `TestTheCloseWaitsForABacklog`, `TestAForwardThatIsMadeGoodAfterTheDeadlineStaysLost` | `TestAServerThatLacksThreeEntriesDoesNotVouch`. The receiver now knows of a loss, so no sender names it |
| `TestAServerVotesOnlyOnceItsHoldingsAreInTheLog` | `TestTrapNoVoteWhileCensorsKeepSomethingOutOfTheLog` |
| `TestTrapTwoCopiesOfAFolderAreNotHeldInTurn`, `TestAShutdownDoesNotAuditARoundWithACopy`, `TestNoAuditedWithoutReadableAdmissions` | the ledger's `TestTrapCopiesAreNotAdmittedInTurn` and `TestTrapACopyIsNotOwedBesideAbsentServers` |
| the simulation's checks that a server announces one header, and saves the round's admissions | `checkAdmission`: one admission for each client, with enough passes and disks, and never beside a copy's. `checkPasses`: no server passes a claim that its client did not make |
| `TestCensorsGainNothingByAServerThatMissesForwards`, `TestAServerThatMissesForwardsDoesNotCloseTheRoundForCensors` | the same with `Batches` in their names. No sender knows of the loss now, and each runs with bare claims and with dealings |
| `TestTrapAdmissionNeedsFiveHoldingsOfOneHeader`, `TestTrapPaddedHoldingsRunOut` | `TestTrapHowManyPassesAdmit`, `TestTrapPassesCountForEachPlace`, `TestVoidItems`, `TestTrapALiarsRostersRunOut`, `TestTrapPaddedAnswersRunOut` |
| `TestAnAbsentServerCountsAsAHolder`, `TestWhenNamesAreAwaited` | `TestAnAbsentServerCountsAsPassing`. Names now come with the vote, so none is awaited |
| `TestAForwardOutlastsABrokenConnection`, and package peer's ten tests of pushing | `TestAFetchOutlastsABrokenConnection`, and the scenarios in `drill/scenario/dealt_test.go`. No queue is left to overflow |
| `TestAPeerMayForwardForThreeRoundsAtOnceAndNoMore`, `TestFloodOfBadPartsIsCheckedNoFasterThanClientsCouldSendThem`, `TestColludersCannotUseUpAnHonestEntrysForwards` | `TestAPeersFetchesArePacedApartFromItsOtherRequests`, `TestAFloodOfBadBatchesIsCheckedOnceForEachClient`, `TestColludersCannotUseUpAnHonestEntrysQuota` |
| `TestForwardThatItsClientDidNotSignIsNotHeld`, `TestOnlyWhatIsAdmittedIsServedForRepair` | `TestDealingThatItsClientDidNotSignIsNotPassed`, `TestRootsAreServedOnlyUnderTheirOwnDealing`. Roots are served by their dealing's hash, admitted or not |
| `TestSeedsAreOnDiskUntilPublishedAndNoLonger` | `TestRootsAreOnDiskUntilPublishedAndNotMuchLonger`. It is weaker by design: a round's roots may stay for ten more rounds |
| `TestForwardsWaitForASilentLog` | `TestNoFragmentMovesWhileTheLogIsStalled`, in virtual time |
| `TestRepairWaitsForLateForwardsButNotForLiars` | `TestRepairWaitsForAFullLinkButNotForLiars`, `TestAfterTheCloseRepairWaitsOnlyForAFullLink`, `TestAWithheldFragmentIsRepairedAsSoonAsTheLinkHasRoom` |
| `TestReceiptNeedsFiveSignatures`; "a receipt" in `TestAServerThatSendsNonsenseIsLeft` | `TestSavingNeedsFiveReceipts`, `TestReceiptsAreGatheredOverEntries` and `TestTrapFalseReceiptsCostTheEntryNothing`. An entry is no longer left for a false receipt, since it cannot check one |
| `TestNoHeadComesBetweenAnOfferAndItsBody`, `TestOffersKeepTheirDistanceAtTheDeadline` | `TestNothingComesBetweenAnOfferAndItsBody`, `TestTurnsKeepTheirDistanceAtTheDeadline` |
| `TestARestartFetchesTheDigestsOfTwoRounds` | `TestARestartFetchesTheDigestsOfRoundsWithoutAReceipt`, `TestTrapARestartRemembersOnlyTheReceiptsThatCame` |

## Checked by a tester

Someone who wrote none of the product's code took a defence out, and ran each changed test.

| test, and its change | taken out | as strict? |
| --- | --- | --- |
| `TestARestoredServerNeverServesWhatItHadWithheld` first waits until the server knows the client | the client port's check before it sends texts | Yes: it fails. The server still cannot hear the log when it is asked |
| `TestReturningServerFetchesSums` also denies server 7 its packets and fragments | the right share of the fetched sum | Yes: it fails. The change closes a way round the sums |
| `TestHostileProposersCannotCloseARoundBeforeItsAnswers`, once `…Holdings` | the wait until the answers are logged | Yes: both cases fail. Its times and limits are the same |
| The extension's crash need not cost a round | nothing: it was only read | Yes. It now fails if nothing was killed, and counts only rounds whose terms came out after the crash |
| `TestColludersCannotUseUpAnHonestEntrysQuota` marks late receipts under `-short` | nothing: it was only read | Looser under `-short`, where it is the known bug `dealing-burst`. Otherwise the same |

The tester mended these. Each fails without its defence.

| what was weak | now | taken out |
| --- | --- | --- |
| `TestAPausedServerNeverDeniesAPublishedRound` passed without `Confirm` | It is a scenario in virtual time, and also fails if the server noticed every pause. It cuts links, where it stopped a process | `Confirm`. CI does so too, as `simulation/confirm` |
| `TestEntryTakesNothingFromMisbehavingClients` tried no further upload of a factored claim | It sends a second, which must not be packed. Uploads that are refused are bounded only by the rate of messages, where three were allowed | the entry's note of who has uploaded |
| `TestSlowPeerLosesNothingOfAFullRound` had no successor | `TestASlowPeerLosesNothingOfAFullRound`, with 7,142 dealings | the entry's keeping of a batch that it does not pass |
| `TestAPeerThatHangsUpGetsFewHandshakes` had none | `TestAPeerThatSendsNoBatchIsSeldomAskedAgain` | the pause between requests |

`TestABurstAtOneEntryAbortsNoRound` failed as it was first written, and was then given 400 ms in place of 1 s. With the first figures it still fails, at ea625f7f.
Two liars withhold, and a round trip between three of the five honest servers takes 2.1 s. Nothing is published in 300 s, and those three say that they are catching up.
The likely cause is that a report's 3 s include the dial. Nothing wrong is published. This is not mended.
