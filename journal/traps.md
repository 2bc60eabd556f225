# Traps, and the tests that guard them

A *trap* is a place where the obvious way to build Lanternwall breaks a promise, and ordinary tests still pass. A test for one is worth
nothing until it has been seen to fail. So for each row the author of the code took the defence out, once, ran the test, and wrote
down what happened. That was done as each part was written, and has not been repeated on the finished tree.

Every check on input from outside is now removed in this way [at each run of CI](testing.md#removing-every-check-in-turn).

The tests run with all the others; `go test -run Trap ./...` runs those that are named for it. The simulation was checked in the same
way, and has [its own list](round.md#can-the-checks-fail).

- [The seven traps of the design](#the-seven-traps-of-the-design)
- [Ordering](#ordering)
- [Shares and the audit](#shares-and-the-audit)
- [Submissions](#submissions)
- [The ledger, receipts and invitations](#the-ledger-receipts-and-invitations)
- [The server and the client](#the-server-and-the-client)
- [What a peer or a member can cost](#what-a-peer-or-a-member-can-cost)
- [What a client receives, and when it sends](#what-a-client-receives-and-when-it-sends)
- [Strangers](#strangers)
- [Factored tables](#factored-tables)
- [Voiding a round](#voiding-a-round)
- [Widening, dealings and batches](#widening-dealings-and-batches)
- [Fronts, long rounds and the way in](#fronts-long-rounds-and-the-way-in)

## The seven traps of the design

These were found by attacking a first draft of the protocol, before any of this code was written.

**1.** A word that is not below q passes both hash and fingerprint, and then spoils a sum with nobody to convict. So does a vector of
the wrong length.

| trap | test | what was taken out | how it failed |
| --- | --- | --- | --- |
| A word ≥ q passes hash and fingerprint | `TestTrapElementNotBelowQ` in internal/whole/field | the range check in Parse and Read; separately, `<` made `<=` on the vector path | Parse took q as word 0 of 1; and as word 0 of 8 |
| A vector of the wrong length | `TestTrapWrongLength` in internal/whole/field; `TestTrapOpenIgnoresWrongLengths` in internal/whole/share | Parse's length check; Open's `== n` made `>= n` | Parse took 0 bytes for two words; Open panicked on a peer's long vector |
| A word ≥ q in a header | `TestTrapHeaderElementOutOfRange` in internal/submission | the range check | headers with q in the claim parsed |
| A word that is not below q, on the wire | `TestTrapElementNotBelowQ` in internal/wire | vectors were read without the range check | all four kinds of message were accepted |

**2.** A client's header may lie about a fragment. A server that checks the one it has rebuilt can never finish the round.

| trap | test | what was taken out | how it failed |
| --- | --- | --- | --- |
| Never check the rebuilt fragment against the header | `TestTrapRebuiltFragmentIsNotChecked` in internal/server | repair dropped a rebuilt fragment that failed CheckFragment | the round was never published |

**3.** If clients fail over eagerly, one slow block makes all of them upload again, and herds them to the liars.

| trap | test | what was taken out | how it failed |
| --- | --- | --- | --- |
| Eager failover re-uploads after one slow block | `TestTrapOneSlowBlockCausesNoSecondUpload` in client | the wait for receipts after an upload | three uploads for a block of 4 s, and three on a thin uplink |
| Failover herds clients to the liars | `TestTrapAStallDoesNotHerdClientsToLiars` in client | the return to the client's own first choice | after a stall, 4 of 4 clients stayed with a liar |

**4.** If anything but a round's own record can cause a resend, an entry server hides one round from one client, and the text that
appears twice is that client's.

| trap | test | what was taken out | how it failed |
| --- | --- | --- | --- |
| An entry hides one post from one client, who sends it again (the record's part) | `TestTrapPostWithheldFromVerifiedRound` in record | the hash of the posts in the leaf | rounds with a post replaced still verified |
| A timeout must never cause a resend | `TestTrapNoTimeoutCausesAResend` in client | Take also took a post sent in an earlier round whose record had not come | the text was published in rounds 2 and 3 |

**5.** If the whole table is opened, colluders jam cells, subtract their own entries, read texts that were not published, and watch for
the retries.

| trap | test | what was taken out | how it failed |
| --- | --- | --- | --- |
| Opening the whole table shows jammed texts | `TestTrapJammedTextStaysClosed` in internal/whole/tally | Texts opened the table and solved afterwards | the victim's unpublished text could be read; 4,565 words opened for one text |
| Jammed texts must stay closed (the decoder's half) | `TestTrapJammedTextsStayClosed` in internal/whole/table | in turn: the rule that twins stay closed; the test that an unknown is determined; leaving out cells with unknown tags | "a twin: opened 2 texts"; "a rectangle: opened 5 texts"; "triplets": a wrong text was opened |

**6.** Two liars can read the texts as soon as one honest server sends its share. If the round can still abort, they stall it and watch
for the retries.

| trap | test | what was taken out | how it failed |
| --- | --- | --- | --- |
| No share of a text before the verdict (the pure part) | `TestTrapNoTextBeforeTheVerdict` in internal/whole/tally | Tags opened the whole pad; separately, Texts' check of the outcome | texts readable before the verdict; a share was sent for a round given up |
| No share of a text before the verdict | `TestTrapNoTextShareBeforeTheVerdict` in internal/server | Texts ran straight after the server's own vote | shares of the texts were seen in a round that then aborted |
| A decided round never aborts | `TestTrapDecidedRoundNeverAborts` in internal/server | Texts timed out after a period and the record became an abort | the round was aborted and erased |
| A decided round never aborts | `TestTrapDecidedRoundNeverAborts` in internal/ledger | GiveUp accepted after the verdict | Check(ledger.GiveUp from 1) = <nil>, want the entry would change nothing |

**7.** If a client uses any chance but that round's own, an entry server that keeps it ignorant makes it stand out.

| trap | test | what was taken out | how it failed |
| --- | --- | --- | --- |

## Ordering

These come from trials of the stock CometBFT node, and from reading its source. Three of the tests at first passed with their defence
out; [the account of ordering](ordering.md#what-went-wrong) says why.

| trap | test | what was taken out | how it failed |
| --- | --- | --- | --- |
| 1. A snapshot needs three vouchers, and must match them | `TestTrapForgedSnapshot` in internal/order | two vouchers sufficed; separately, the hash check | restored a forged snapshot, both times |
| 2. Behind the peers' pruning | `TestTrapBehindPruning` in internal/order | the watch for missed blocks while the engine runs | the cut-off fifth server never caught up, and nothing committed |
| 3. A start from a snapshot with no block after it | `TestTrapStartFromBareSnapshot` in internal/order | serving the snapshot's commit to the engine | panic: failed to reconstruct last commit |
| 4. Lost or old signing state | `TestTrapLostVotes`, `TestTrapSignsOnceAcrossRestarts`, `TestTheSignerDoesNotRelyOnTheEngine` in internal/order | awaitTurn; the signer's check of its last step | a wiped server voted after 12 ms on the block being decided; a restarted one signed a prevote twice |
| 5. A wiped fifth server gets its old prevote back | `TestTrapOwnOldPrevote` in internal/order | dropping prevotes with our own index | the log hung |
| 6. Lies about heights and blocks | `TestTrapLiesAboutHeightsAndBlocks` in internal/order | verifying a report's commit; separately, a fetched block's | never became level; applied a forged block and disagreed at height 1 |
| 7. Pending entries live in memory | `TestTrapStatementsAreResent` in internal/order | sending again on a new link | a restarted peer never got the entry |
| 8. Redialling gives up | `TestTrapRedial` in internal/order | dialling again after a link ends | nothing committed after the cut healed |
| 9. Anyone may connect | `TestTrapOnlyPeersCanConnect` in internal/order | the check that the key is one of the seven | a stranger got a link |
| 10. Two clocks set the block time | `TestTrapTwoClocksCannotSetTheTime` in internal/order | voting power 1 in place of 10 | the older median rule gave a time a year off |
| 11. The store keeps growing | `TestTrapDiskUseStaysBounded` in internal/order | deleting old segments; separately, trimming the write-ahead log | 5.8 MB and 7.1 MB in the folder, over the 3.4 MB bound |

## Shares and the audit

| trap | test | what was taken out | how it failed |
| --- | --- | --- | --- |
| Open must never accept three or four | `TestTrapOpenNeverAcceptsThreeOrFour` in internal/whole/share | quorum lowered to four in Open | Open returned a result from servers 1 to 4 alone |
| A small crowd opens nothing, not even its count | `TestTrapSmallCrowdOpensNothing` in internal/whole/tally | crowd counted before convictions; separately, tags opened before the abort | a round of 4 published with min_crowd 5; a share of the tags was sent |
| γ₁ must be random, not 1 | `TestTrapCountHasARandomWeight` in internal/whole/tally | γ₁ = 1 | a count of 2 passed behind a false ρ·c; no post came out |
| A false product hidden by a false u·a | `TestTrapFalseProductsDoNotCancel` in internal/whole/tally | τ = 1 | a false x² passed |
| Two clients' false products cancel | `TestTrapTwoClientsProductsDoNotCancel` in internal/whole/tally | the same ν for every client | both passed |
| A cell moved to another lane | `TestTrapLanesHaveRandomWeights` in internal/whole/tally | every λ = 1 | it passed; no post came out |
| A zero d drops a lane from the test | `TestTrapZeroDenominatorFails` in internal/whole/tally | the rule that a zero d fails | a table with an empty lane passed; no post came out |
| A mask used twice | `TestTrapViewOfTwoServersIsUniform` in internal/whole/audit | a₂ = a₁ | two servers' view had rank 58 of 59 |
| Only the first block is masked | `TestSubmissionLooksRandom`, `TestOpenedValuesLookRandom` in internal/whole/tally | the pad after word 4,096; separately, one seed left out of the key; separately, c = 0 | "a bit that hardly changes" (twice); "two words share a mask" |

## Submissions

| trap | test | what was taken out | how it failed |
| --- | --- | --- | --- |
| An entry changes a fragment to suit the public fingerprint points | `TestTrapEntryChangesAFragment` in internal/submission | the fragment's hash check | the changed fragment passed |
| A client puts one fragment off the quadratic | `TestTrapClientSplitsItsCiphertext` in internal/submission | the fragment hashes, from what fixes the points | the servers took it |
| A client deals different roots | `TestTrapClientDealsDifferentSeeds` in internal/submission | the check of the ends in Unseal | wrong roots were accepted |
| Another's ends or packet are submitted again | `TestTrapSeedsCannotBeReused` in internal/submission | the context, from the ends; separately, the dealing's hash, from a packet's `info` | the ends held for another number; a packet opened under another dealing |
| A seized client opens its last round | `TestTrapSeizedClient`, `TestTrapSeizedMemory` in internal/submission | the step after a submission; separately, clearing the stack | the round was read; its roots were found in memory |
| A cloned client uses a seed for two headers | `TestTrapClonedClient` in internal/submission | the salt | the seeds were equal |
| A stolen sealing key opens later dealings | `TestTrapRootsOutliveADealing` in internal/submission | drawing new roots for each dealing | the old roots gave the new MACs |
| A seed opens later rounds | `TestTrapSeedsLeadToLaterOnes` in internal/submission | the hash between root and seed | it gave the next round's |
| An entry flips a bit of the text | `TestTrapTheMACCoversEveryBit` in internal/submission | all but the selectors, from the claim's hash; separately, all but four bytes of the dealing's hash | bit 2688 could be changed; bit 32 |
| Two servers make a third one's MAC | `TestTrapTwoServersCannotMakeAThirdOnesMAC` in internal/submission | the last root, from the key | some pairs could |
| An entry forges a receipt | `TestTrapAReceiptSaysOneThing` in internal/submission | the receipt's own label; separately, *stands* | the upload's MAC passed; a fallen dealing stood |
| Liars outvote a root's honest holder | `TestTrapOneHonestHolderOutweighsAnyLiars` in internal/submission | stepping a repaired root to its end | the lie was believed |
| A member deals twice | `TestTrapAMemberDealsTwice` in internal/roots | looking up by the dealing's hash, in the store; separately, in repair | the server had the other dealing's roots |
| A restarted server serves a published round's roots | `TestTrapAPeerGetsNothingOfAPublishedRound` in internal/roots | the oldest unpublished round, from the look-up | three old rounds were served |
| A dealing goes before its rounds are published | `TestTrapADealingOutlastsEveryRoundThatMayUseIt` in internal/roots | the newest round; separately, sparing dealings that may yet stand | round 12 lacked one; round 13 |
| A seized disk opens old rounds | `TestTrapASeizedDiskOpensFewPublishedRounds` in internal/roots | files lasted two rounds longer | round 1 opened in round 12 |
| A roster lies about its batch | `TestTrapARosterMustMatchItsBatch` in internal/batch | comparing the batch's hash | false rosters passed |
| A dealing begins in another round, or has another number | `TestTrapADealingIsItsClaimsOwn` in internal/batch | comparing the dealing's hash | the batch parsed |

## The ledger, receipts and invitations

| trap | test | what was taken out | how it failed |
| --- | --- | --- | --- |
| Admission needs five holdings of one header | `TestTrapAdmissionNeedsFiveHoldingsOfOneHeader` in internal/ledger | counted five holders of any header | a client with four holders of one header and one of another was admitted |
| Quotas hold against padded holdings | `TestTrapPaddedHoldingsRunOut` in internal/ledger | the cost limit | 5000 padded entries were valid, and 5000 clients admitted |
| A proposer's replays spend no quota | `TestTrapPaddedHoldingsRunOut` in internal/ledger | Apply charged entries without effect | 27 padded entries were valid, and 3147 clients admitted |
| A proposer replays entries | `TestTrapReplaysAndRestoresChangeNothing` in internal/ledger | the duplicate check on motions | seed 0: the ledgers differ |
| A proposer includes garbage | `TestTrapProposerCannotForgeStatements` in internal/ledger | the signature check | accepted with bit 9 flipped |
| No two servers can mint clients | `TestTrapTwoServersCannotMintClients` in internal/ledger | verifying enrolments in Apply | two servers enrolled a client of their own |
| Only the factors convict one of two members whose errors cancel | `TestTrapNoTagsAreOpenedIfOnlyTheFactorsConvictSomeone` in internal/whole/tally | skipping the tags | the tags were opened |
| A liar changes the hash of its point, or gets in front of others | `TestTrapFirstHashesStayInLogOrder` in internal/ledger | one hash for each server, in each of the three lists; separately, late hashes were put in front | a second hash was taken; the list 6, 2, 1 became 1, 6, 2 |
| A restored server has forgotten the hashes | `TestTrapFirstHashesStayInLogOrder` in internal/ledger | the list for the tags, from the snapshot | server 7's second hash was taken |
| The sixth and seventh votes are dropped, and their hashes are the honest ones | `TestTrapSixthAndSeventhHashesCount` in internal/ledger | hashes refused after the fifth vote; separately, after the verdict | one hash of seven was listed; six of seven |
| The network leaves only hostile seeds in a round | `TestTrapRoundNeedsThreeServersContributions` in internal/ledger | two contributions were enough; separately, clients counted too | ten clients and the two liars were enough |
| A vote convicts a server's contribution | `TestContributorIsNoClient` in internal/ledger | contributors were numbered from 500,001 | a vote's bitmap reached them |
| The largest round is too large for a vote | `TestTrapLargestRoundSurvivesLogAndSnapshot` in internal/ledger | a verdict's counts were cut to 16 bits | the verdict came back changed |
| An entry steals an invitation | `TestTrapEntryCannotStealAnInvitation` in federation | the client's key, from what the one-time key signs | accepted with byte 132 changed |

## The server and the client

| trap | test | what was taken out | how it failed |
| --- | --- | --- | --- |
| A restarted server does not announce a lost fragment | `TestRestartedServerAnnouncesOnlyWhatItTakesAgain` in internal/server | holdings read from disk were announced | all seven announced it |
| What is fetched after a restart must not depend on the queue | `TestTracesAreTheSameWithAndWithoutPosts` in client | resumed from the oldest round with an unsettled post | Follow asked for round 3 with a post, and 21 without |
| One header a round, across restarts | `TestOneHeaderARoundAcrossCrashes` in client | the image forgot which rounds were used | eight headers in each round |
| A retry in N+1 shows who had record N (found in review) | `TestTrapRetryDoesNotShowWhoHadTheRecord` in internal/client/outbox | the wait for N+2 after a jam, a give-up or too few | the post went in round 6 only for the client that had record 5 in time |
| A seized client's freed memory or stack opens them | `TestTrapSeizedMemory` in submission | clobberfree; then, separately, clearStack | all seven chains' first secrets were found; then one of the last packet's |
| A peer connection's keys open every seed that it ever carried (found in review) | `TestTrapConnectionOutlivesTheSealingKeys` in internal/server/peer | renewing connections | the connection was never closed |
| An absent server's key is sealed to for its whole outage (found in review) | `TestTrapAbsentServersKeyIsUsedForEver` in internal/ledger | the limit on a key's age | the terms went on naming it |
| Replaced outboxes and deleted sealing keys stay in free blocks (found in review) | `TestTrapOldOutboxStaysOnDisk` in client, `TestTrapErasedKeyStaysOnDisk` in internal/server/keyring | overwriting | the old bytes were read back |
| The outbox's steps depend on the queue (found in review) | `TestTrapQueueSteersNoBranch` in internal/client/outbox | `Settle` returned early when nothing was sent | the counts of executed blocks differed |
| Another site sends a visitor to a newsroom's page, and watches for a member to connect | `TestInBrowsers/nothing_before_the_press` in internal/ui/browser | the wait for a press; then, separately, `no-store`; then the rule that only a reload keeps a press | the member's requests differed from a stranger's |
| One newsroom's invitation joins under another's name | `TestInBrowsers/a_link_to_another_federation` in internal/ui/browser | the comparison of the newsroom's key | the page joined |
| The page says "Waiting" of a post that is only in memory | `TestThePageKeepsItsWordThroughInterruptions` in internal/ui/browser | saving between rounds | a reload, a closed tab and a killed browser each lost a post |
| Saving only when there is something to save shows on the disk | `TestTracesAreTheSameWithAndWithoutPosts` in client | the write of empty changes | the traces parted at step 12 |
| A save between the cut-off and the client's turn drops a cancelled post, which shows when the client sends | `TestTrapCancellingDoesNotShowWhenTheClientSent` in client | the cut-off, from withdrawing | the post was not published |
| Old changes undo a newer outbox | `TestTrapACrashUndoesNothingThatWasReported` in client | the tie between the changes and their outbox | a queued post never came out |

## What a peer or a member can cost

| trap | test | what was taken out | how it failed |
| --- | --- | --- | --- |
| A liar queues one block many times, on link after link | `TestALinksQueueHoldsNoCopies`, `TestAPeerGetsFewNewLinks` in internal/order | frames were encoded when queued; separately, a new link was free | a queue took 72 MB; 32 links were served in 53 ms |
| A liar sends votes or statements to be checked | `TestVotesAreReadSlowlyOnAnyNumberOfLinks`, `TestAPeersStatementsAreCheckedSlowly` in internal/order | the charge for a signature; the pool's limit | 6,042 votes were read in a second; all 1,000 statements were checked |
| A liar fills its own blocks | `TestJunkInBlocksPutsOffBlocksForBulk` in internal/order | the rest after junk | the next block began at once |
| Two bytes parse into a hundred | `TestALongCommitIsRefusedUnparsed`, `TestMalformedFrames` in internal/order | each check of size | refusing a commit took 397 MB; a padded vote reached the engine |
| A liar forwards junk packets with a true header | `TestAnEntryGetsTwoFailedChecksForEachClient` in internal/round | the count of failures | all ten were checked |
| A hostile entry uses up a client's tries | `TestTrapAHostileEntryCannotLockAClientOut` in internal/round | failures were counted by client | its part was not held |
| A hostile client uses up an entry's tries | `TestTrapAHostileClientCannotLockAnEntryOut`, `TestAnEntryThatForgesIsNoLongerChecked` in internal/round | failures were counted by entry; separately, all counted as forgeries | the entry's next client was not held; its last nine were not checked |
| A liar asks for repairs and feeds again and again | `TestAPartIsServedAgainOnlySlowly`, `TestAFeedIsSentAgainOnlySlowly`, `TestFewRoundsWaitForASubscriberThatDoesNotRead` in internal/round | each limit | 10,000 parts in a second; 200 MB in two; 50 copies waited |
| A liar answers with junk, and is asked again | `TestAFeedThatKeepsBreakingIsAskedForLessOften`, `TestUselessRoundsAreReadSlowly` in internal/round | each pause | it was asked 101 times in 20 s; 31 times in 15 s |
| A liar hangs up after each batch | `TestAPeerThatHangsUpGetsFewHandshakes` in internal/server/peer | the limit | 88 handshakes in half a second |
| A peer or a member downloads without end | `TestAPeersDownloadsArePaced` in internal/server, `TestAClientsDownloadsArePacedAcrossConnections` in internal/front | each limit | all 200 MB were sent; all 80 MB |
| A false bequest fills a newcomer's memory | `TestAFalseEraSnapshotIsNotHeld` in internal/server | the first copy was kept; separately, the second had no limit | 48 MB of junk grew it by 67 MB; by 71 MB |
| A false federation file, twice a second | `TestWhoeverSendsAFalseFileIsLeftAloneForAWhile` in internal/server | the pause | the liar was asked as often as an honest server |

## What a client receives, and when it sends

[The outbox](outbox.md#what-a-client-receives) has the decisions. The tests are in `client` unless it says otherwise.

| trap | test | what was taken out | how it failed |
| --- | --- | --- | --- |
| A round is taken before it is settled | `TestTrapAnUnsettledRoundIsNotTaken` | a brief was always enough | with the digests withheld, one text came out in four rounds |
| Digests are fetched only for a post | `TestTracesAreTheSameWithAndWithoutPosts` | a client with an empty queue settled nothing | its Follow differed, in the first round without a receipt |
| A receipt is taken for more than it proves | `TestWhatSettlesARound` | in turn: the checks for an abort, for unrecovered posts, and for its own conviction | "published" for a post that was not, or no digests were fetched |
| An entry hides one post from the digests | `TestTrapPostWithheldFromDigestsOrPosts` in record | the hash of the digests; separately, of the posts | a list with another post in its place was accepted |
| Reading is turned on after posting | `TestTrapReadingCannotBeTurnedOn` | `Open` obeyed `Config.Read` | the client became a reader |
| The time of sending shows the time of writing | `TestTrapOneCutOffForAll` | the cut-off; separately, the time of writing was not saved | a post written 30 ms too late made the round; then only after a restart |
| Whole tables fail over as eagerly as factored ones | `TestTrapWholeTablesKeepTheirOwnTimes`, `TestTrapOneSlowBlockCausesNoSecondUpload` | both kinds had the factored times, as they then were | a block of four seconds, or a thin uplink, caused a second upload |
| An entry chooses the round of a retry | `TestTrapAnEntryCannotChooseTheRoundOfARetry` | the wait for N+2 | round 4 in place of 5 when the entry did not hide the record |
| A liar takes the entry's place from the one honest server of three | `TestTrapLiarsCannotEndTheFetchOfALateRecord` in internal/client/session | keeping the entry's link; this was a real fault | only the liars were followed |
| After an outage, a lying entry is the only server that is asked for a late record | `TestTrapALateRecordIsAskedOfServersThatWereUnreachable`, there | ignoring back-offs; this was a real fault | the client asked nobody else |
| Six silent servers agree on the number zero | `TestTrapOneLiarCannotGiveAClientTheNumberZero`, there | telling no number from zero; this was a real fault | one server's word changed the client's number |
| One server holds up a join | `TestTrapNoServerHoldsUpAJoin` | the short wait for the last copy, and acting on news at once | 45 s, or 135 s after a move or a new era |
| A liar that moves counts twice, or is followed without end | `TestLiarsWhoKeepMovingCountOnceAndAreFollowedSlowly` | one claim for each server; separately, the pause | two liars gave the client its number; 1,000 connections |
| A deep file overflows a browser's stack | `TestParsersUnderWebAssembly` and `TestABrowserJoinsInSpiteOfALiar` in internal/ui/browser | the limit on depth; this was a real fault | "Maximum call stack size exceeded", in Node.js and in place of the page |
| A wide file, or an invented history, is costly to refuse | `TestHostileInputCostsLittle` and `TestAnotherFederationsHistoryIsNotChecked` in federation | the limit on items; separately, checking the ID first | 121 MB for one file; its signatures were checked |
| A server pads its replies, or its HTTP headers | `TestAJoiningClientReadsLittleFromAServer`, `TestAJoiningClientTakesNeitherLongHeadersNorGzip`; `TestAFileInTinyRecordsIsNotReadToItsEnd` in internal/wire; `TestAReaderTakesNeitherLongHeadersNorGzip` in bulletin | each limit in turn | all of it was read |
| A record that comes after the cut-off still allows a retry | `TestTrapARetryNeedsTheRecordByTheCutOff` | the comparison with the cut-off | a record 30 ms late let the post into round 4 |
| The largest round is too large | `TestTrapTheLargestRoundIsTooLarge` | the old limit of 4 MiB, in `record`; separately, in `bulletin` | the client never took the round; the reader called it cut short |
| It is too large for a slow reader, or for the web server's memory limit | `TestALargeRoundMayTakeMinutes` in bulletin, `TestAReplyOverTheLimitOnMemoryIsStillSent` in internal/ui/web | more time for each megabyte; the exception for a lone reply | the request was cancelled; "busy" with nobody else there |

## Strangers

[The journal of budgets](budgets.md#strangers) has the figures.

| trap | test | what was taken out | how it failed |
| --- | --- | --- | --- |
| Strangers fill a server's memory, on any port | `TestAThousandUnauthenticatedConnectionsGrowAProcessByUnder100MB` in drill/attack | all the limits below | 100 connections took 2.4 GB |
| A handshake carries more than it needs | `TestAHandshakeCarriesOnlyWhatItNeeds` in internal/wire | the limit on a certificate's length; on its extensions; on the list of protocols | each handshake succeeded |
| A stranger sends or announces much after its handshake | `TestAnUnauthenticatedClientMaySendLittle` in internal/wire | the allowance; separately, the limit on a message | an eleventh message was read; room was made for a long one |
| A member stays under the limits on strangers | `TestTrustEndsEveryLimitEvenDuringAReceive` in internal/wire | lifting the limits of the layers below | its message was refused |
| Anyone with a key shakes hands without limit | `TestConnectionsUseUpTheRateEvenIfTheyAuthenticate` in internal/sys/lobby | the rate; separately, counting those that become known | 100 were handled, not 30 |
| A flood takes the whole rate | `TestAFloodDelaysAnotherSubnetByOneTurn`, `TestEvictedConnectionsLeaveNoQueueBehind` | the networks' turns; the one waiter at the limiter | the newcomer waited behind the flood, both times |
| Each new key has a rate of its own | `TestUnauthenticatedConnectionsShareOneLimitOnMessages` in internal/front | the shared limit | 24,000 messages were read at once |
| Any key can fetch the newest posts | `TestAnUnknownKeyIsSentNoPostsOrDigests` in internal/front | the check | it was sent them |
| The collector multiplies what strangers hold | `TestPendingConnectionsEarnNoRoomForGarbage` in internal/sys/lobby | the slow return to the usual percentage | 150% just after they left |
| The kernel queues megabytes for a reader | `TestTheKernelQueuesLittleForWhoeverDoesNotRead` in internal/sys/lobby | the socket option | it took 3,828 KiB |
| Error pages are drawn outside the lanes | `TestErrorPagesAreDrawnOneAtATime` in internal/ui/web | the turn | three at once |
| Requests that no lane limits | `TestReadersTogetherAreReadAtALimitedRate`, `TestARequestHasFewHeaderLines` in internal/ui/web | the rate; the count of lines | all was read at once; 65 lines were taken |
| Small replies that nobody reads | `TestSmallRepliesThatAreNotReadMakeWay` in internal/ui/web | hanging up on the oldest | it was still held |
| A flood pushes the log's handshake off the peer port, because its own server has others waiting | `TestTrapNoOtherHandshakeStartsDuringTheLogs` in internal/server/peer | other dials did not wait | a call dialled during the log's handshake; in a real flood, 0 of 88 dials succeeded |

## Factored tables

| trap | test | what was taken out | how it failed |
| --- | --- | --- | --- |
| A copied submission passes, and the victim's text appears twice | `TestTrapACopiedSubmissionIsNoise` in internal/factored/tally | the federation, round and client, from the streams' keys | nobody was convicted, and the post came out twice |
| A kept tag names its post | `TestTrapSeizedMemoryHasNoTag` in internal/factored/claim | the tag was kept in a variable | it was found in the client's memory |
| The picks steer a branch | `TestTrapQueueSteersNoBranch` in internal/client/outbox | `Pick` returned early when there was no post | the counts of executed blocks differed |
| Only hostile clients are in the round, and the liars know every coin | `TestTrapEveryStreamIsFreshAndDependsOnEachContribution` in internal/factored/tally | all contributions but the first, from the pair's key | a changed contribution gave the same keys |
| The same, at a server | `TestTrapNothingIsOpenedWithoutThreeContributions` in internal/server | the count of contributions | the round was opened with the two liars' alone |
| Equal tags cancel without a trace | `TestTrapColludersCannotChooseTagsOrCells` in internal/factored/tally | the shift; separately, all of it but the bits that name cells | six posts vanished; a tag was not moved by its whole shift |
| Four shares that agree can be wrong | `TestTrapFourSharesThatAgreeAreNotEnough` in internal/factored/share | the fifth | 42 was opened as 43 |
| Points with no veil, or the same veil twice, link posts to senders | `TestTrapEveryStreamIsFreshAndDependsOnEachContribution` in internal/factored/tally | a slice's zero share; separately, G from the keys; separately, the piece | a stream was missing; a key was used twice, both times |
| So do points with one stream | `TestTrapTwoServersCannotTellWhoPosted` in internal/factored/tally | the second stream | no veil could hide a change of senders |
| Six points that agree can be wrong | `TestTrapSixThatAgreeCanBeWrong` in internal/factored/reveal | the wait for the seventh | liars 1 and 2 were believed |
| One triple under two challenges shows who had no post | `TestTrapNoMaskOrCoinIsOpenedTwice` in internal/factored/tally | a table's checks shared a triple; separately, a coin | the first factor of a client with no post repeated; the coin repeated |
| A liar learns a check's coin before it commits | `TestTrapNoCheckBeforeItsHashes` in internal/server | the count of hashes, when a peer asks | with four hashes in the log, all seven gave away the coin of check 5 |
| A liar sends another point than it committed | `TestTrapACheckVerifiesOnlyCommittedProductShares` in internal/server | the comparison with the hash | an error that the check could not see made a round with one post overfull |
| The first five hashes include the liars' | `TestFalseProductSharesAreOutvoted` in internal/server | checks 6 and 7 | the round was not published in 50 s |
| A server that has the table leaves four that cannot get it | `TestTrapAServerWithTheTableStillHelps` in internal/server | taking part in a peer's check | the round was not published in 50 s |
| Two liars frame an honest server | `TestTrapLiarsCannotFrame` in internal/factored/reveal | five on a quartic were enough to name the rest; separately, six points at hand | server 4 was named, both times |
| A point of the texts leaves before the verdict | `TestTrapNoProductShareOfTheTextsBeforeTheVerdict` in internal/server | the point went with its hash | all seven gave it in a round that then aborted |
| After the verdict the coin cannot be opened again | `TestTrapTextsNeedOnlyTheSumAndTheSeeds` in internal/server | a returning server opened the coin | the round was not published in 50 s |
| The ledger drops late votes, and honest hashes with them | the same | a server that had not voted did not commit | the round was not published in 50 s |

## Voiding a round

| trap | test | what was taken out | how it failed |
| --- | --- | --- | --- |
| A server signs posts that can still be voided | `TestTrapPostsAreSignedOnlyOnceTheLogConfirmsThem` in internal/round | the wait for the log | it signed at once |
| A round is both confirmed and voided | `TestTrapARoundIsConfirmedOrVoidedAndNeverBoth` in internal/ledger | the end of voting, for each in turn | the other kind of vote was still taken |
| A voided round's texts are opened all the same | `TestTrapTheTextsOfAVoidRoundAreNotOpened` in internal/round | stopping the work | the texts were opened |
| A peer fetches texts that are then voided | `TestTrapARecordIsServedOnlyOnceItIsConfirmed` in internal/round | the check of the ledger | the record was sent |
| Liars confirm a round, and do not sign it | `TestAConfirmedRoundIsSignedByServersThatCannotOpenIt` in internal/simulation | fetching the record; separately, syncing it | the round never came out; a server confirmed what was not on its disk |
| An era freezes while its last rounds are being opened | `TestTrapAnEraFreezesOnlyWhenItsLastRoundIsFinal` in internal/ledger | freezing at *final*: it froze at the verdict | the era snapshot was fixed too soon |
| A round ends before the one before it, and is signed without terms | `TestTrapARoundThatEndsEarlyIsNotFinal` in internal/ledger | the wait for earlier rounds | round 3 was final beside an open round 2 |
| A rebuilt server says "serving" too soon | `TestTrapARebuiltServerIsRepairingUntilItHasWhatItMayHavePromised` in internal/round, and all of drill/stuck | the wait for the seeds; separately, for closed rounds; separately, the state | it was not repairing; it said that it was serving |
| Liars count a round's posts, and then have it given up | `TestTrapAnAuditedRoundIsNeverGivenUp` in internal/ledger, and `TestTwoServersCannotBisectTheCrowd` in internal/simulation | the ledger's rule; separately, the wait before the tags | the round was given up after its tags |
| A server on a fork releases shares | `TestTrapNoAuditBeginsUntilFiveLedgersHaveTheSameClose` and `TestTrapNoTextIsOpenedUntilFiveLedgersHaveTheSameVerdict` in internal/round | the count of witnesses | it went on alone |
| A feed sends shares of a voided round | `TestTrapNoShareLeavesOnceTheRoundIsVoided` in internal/round | the check in the feed | the share was sent |
| An operator voids posts that its server has | `TestTrapAServerThatHasTheTextsDoesNotVoteToVoid` in internal/server | the refusal | the vote was cast |
| A second history's snapshot replaces a true ledger | `TestNoSnapshotOfASecondHistoryIsTakenOnceItsLandmarkIsGone` and `TestALedgerThatNobodyRemembersIsSetAside` in internal/order | the count of trails; separately, setting aside | the server went on; its ledger was gone |
| Two copies of a folder take turns | `TestTrapTwoCopiesOfAFolderAreNotHeldInTurn` in internal/round | each of the three comparisons | the other copy's header was held |
| Auditors restart, and forget the other copy's admission | `TestARestartDoesNotLetTwoLiarsRepeatACopysPost` in internal/simulation | the file `before` | the post was published twice |

## Widening, dealings and batches

These traps were listed before the code was written. A reviewer who wrote none of it then looked for the test that reaches each. That was done by reading:
no defence was taken out for this table. Packages are under internal/, except `client`.

| trap | tests |
| --- | --- |
| Two servers round a logarithm differently, and choose other numbers of sheets | factored/table: `TestTheGaugesTableFollowsFromTheFormula`; simulation: `TestAServerThatWidensDifferentlyJoinsNoCheck` |
| An overfull sheet is revealed before a witnessed verdict | factored: `TestTrapNoProductShareLeavesBeforeTheVerdict`; round: `TestTrapNoTextIsOpenedUntilFiveLedgersHaveTheSameVerdict` |
| A round is aborted, capped or sampled after its sheet | ledger: `TestTrapDecidedRoundNeverAborts`; factored/tally: `TestTrapNoSheetsOfPartOfTheCrowd` |
| A record has no room for a post from everyone | client: `TestTrapTheLargestRoundIsTooLarge` |
| Convictions do not fit in one statement | ledger: `TestTrapLargestRoundSurvivesLogAndSnapshot`, `TestTrapAVerdictWaitsForItsOwnPieces`, `TestTrapALiarsPiecesAreBounded` |
| A widening does not fit in memory | factored: `TestMemoryStaysWithinItsBoundWhateverIsPosted`, `TestTheLedgerHasRoomForEverySlice`, `TestTrapOnlyWitnessedHashesStartACheck` |
| A slice's coins are not fresh, or its masks depend on the check | factored/tally: `TestTrapEveryStreamIsFreshAndDependsOnEachContribution`, `TestTrapNoMaskOrCoinIsOpenedTwice`, `TestEveryPairOfLiarsFailsInEveryReveal` |
| Liars help three servers to the end, and fall silent | simulation: `TestLiarsWhoFallSilentHalfwayDoNotStallAWidening`, `TestServersThatHaveFinishedHelpAgainAfterARestart` |
| Rounds pile up behind a flood, or are given up for it | ledger: `TestTrapARoundThatEndsEarlyIsNotFinal`; round: `TestTrapARoundThatEndsFirstIsSignedWithItsTerms`, `TestARoundIsNotGivenUpWhileTheOneBeforeIsBeingOpened` |
| A member deals twice, and one server uses other roots than the rest | roots: `TestTrapAMemberDealsTwice`; round: `TestTrapAnAdmittedClaimIsUsedOnlyUnderItsOwnDealing`; simulation: `TestAServerThatHoldsAMembersOtherDealingRepairsTheAdmittedOne` |
| An entry flips a bit of the text | submission: `TestTrapTheMACCoversEveryBit` |
| The salt goes, or does not name the claim before | submission: `TestTrapClonedClient` |
| A number's old holder has the new one convicted | ledger: `TestTrapADealingEndsWithItsLease`; round: `TestTrapEachItemIsJudgedByItself` |
| A dealing begins in another round, or displaces a newer one | batch: `TestTrapADealingIsItsClaimsOwn`; ledger: `TestTrapAnOlderDealingNeverDisplacesANewer` |
| A dealing goes before its rounds are published | roots: `TestTrapADealingOutlastsEveryRoundThatMayUseIt` |
| The time of a renewal shows a post, or a new sealing key makes everyone deal | client: `TestTrapAClientRenewsAtRandomInTheLastQuarterOfTheHour`, `TestTracesAreTheSameAcrossARenewal` |
| A dealing outlasts its era, or does not outlast a rebuilt server | ledger: `TestADealingEndsWithItsEra`; client: `TestWhatMakesAClientDeal`; simulation: `TestASilentClientsRootsOutlastRebuildingServersInTurn` |
| An entry is blamed for false receipts | round: `TestTrapAnEntryPassesOnEveryReceipt`; client: `TestTrapFalseReceiptsCostTheEntryNothing` |
| A lying entry uses up a client's passes, or only one entry has its receipts | ledger: `TestTrapPassesCountForEachPlace`; round: `TestTrapAnEntryPassesOnEveryReceipt` |
| Two sets of three passes admit two copies in turn | ledger: `TestTrapCopiesAreNotAdmittedInTurn`, `TestTrapACopyIsNotOwedBesideAbsentServers` |
| A member makes two claims with the same four bytes | ledger: `TestTrapPassesCountForEachPlace`, `TestTrapAFactsHashCoversAllOfTheFact`. **None** gives a running server two real claims that collide |
| A roster does not match its batch | batch: `TestTrapARosterMustMatchItsBatch`; round: `TestTrapNothingPassesOfAnEntryThatHasLied` |
| The quota stops an honest entry, or does not stop a liar | ledger: `TestTrapAnHonestEntryNeverReachesItsQuota`, `TestTrapALiarsRostersRunOut`, `TestVoidItems`. They missed [three bugs](bugs/bug-600-liars-rosters.md) |
| A bucket's own coin is known too soon, its witness leaves out earlier buckets, or it convicts before the verdict | **None**: buckets are not audited one by one. For the round's one coin, round: `TestTrapNoAuditBeginsUntilFiveLedgersHaveTheSameClose`; simulation: `TestNothingIsOpenedWithOnlyTwoContributions` |
| A client tries another server after one slow block | client: `TestTrapOneSlowBlockCausesNoSecondClaim` |

## Fronts, long rounds and the way in

These were matched by the tests' names, and no defence was taken out. Some were also [tried on the real programs](attacking-the-programs.md).

| trap | tests |
| --- | --- |
| A peer accepts a front's certificate or key | `TestNoOtherDiallerAcceptsAFront`, `TestAFrontIsNoPeerAndAPeerIsNoFront` |
| A server vouches though its fronts are dead or full | `TestTrapDeadFrontsKeepAServerFromVouching`, `TestTrapAFullFrontKeepsAServerFromVouchingButStrangersFillNone` |
| The clients of two dead servers cannot all shake hands elsewhere | **None** at full size: it is a matter of sizing |
| A visit shows that a post was written, or how long its owner stayed | `TestTrapAVisitIsTheSameWhateverItsOwnerDoes`, `TestAVisitorsPostGoesAtTheNextVisitWithTheDefaultGuards` |
| A retry costs a day, or goes before the last round is settled | `TestTrapAPostIsRetriedInTheNextLongRoundBecauseAllSettleFirst` |
| More than two servers are rebuilt in one round | `TestRoundsOfADay`, `TestALongRoundOutlastsItsServers`, `TestTrapAClientSealsToANewKeyThatItsEntryHides` |
| Secrets outlast a long round | `TestTrapASeizedDiskOpensNoRoundOfOverAnHourAgo`, `TestRoundsOfADay`; `TestNoDiskOpensTheFirstDayOnceItHasEnded` is marked |
| Opening, a change, or a guard costs days | `TestTrapOpeningAndChangingCostNoDays`, `TestAVisitingNewcomerWaitsAnHourAtMost` |
| A break of seconds cancels a day, or one of hours does not | `TestTrapALongRoundIsJudgedByTheShareThatWasLost` |
| The page urges a source to hurry back | **None.** Its English text says "Do not hurry" |
| A door admits without limit, or records who came | `TestTheDailyLimitOutlastsARestartAndEndsAtMidnight`, `TestADoorLetsAReaderInAndKeepsNothingOfThem`, `TestASerialDoesNotShowWhenItWasGiven` |
| The bulletin's site links to a door | `TestNewsroomsAreNamedAndNeverLinked` |
| The browser stops an idle extension | `TestTrapAnExtensionStaysWithNoTab` |
| An extension's keep-alive or icon depends on a post | `TestTrapEveryCallOfTheBrowserIsKnown` |
