# A second history that changed era was not noticed, and erased the true one

## How it showed

A model that wrote none of the code put five real servers back on old copies, gave them a wrong word, and had them change the rules. The two with the true history then returned. They erased their logs, lost a member, voted in the second history, and blamed their disks.

## Cause

Any succession with five signatures ended the era, before anything was compared. After that, heads of the earlier era were ignored. A round that did not extend the archive was retried as a failed write.

Reading found two more ways to miss a fork, and a test showed each. A round that could not be read counted as compared. Any error in looking for the file `forked` counted as its absence.

## Fix

- A server compares its ledger and its newest round with a later era before it leaves its own: see [Two histories](../../docs/protocol/recovery.md#two-histories). Heads alone would miss a history that lost only an enrolment.
- Some ways into an era pass no running server, such as a file that is copied in. So the one place that erases a log sets it aside instead, unless a later era is known to follow it.
- A head of any era counts while three of its signers still have their seats, since one of those is honest.
- A co-signed round that does not extend the archive stops the server. "Cannot read" neither compares a head nor lets a server start.

## Cost

A server that missed the end of its era keeps that era's sealing keys until a peer gives it the next snapshot, and up to ten seconds more. One that was replaced while away keeps its last log, which has no secret but shows who took part.
A peer whose newest round is damaged here gets no blocks from this server until that round is mended.

## Test

`TestASecondHistoryIsNoticedAcrossAnEra`, `TestALogIsErasedOnlyIfALaterEraIsKnownToFollowIt`, `TestALedgerEndsOnlyWithItsOwnSuccession`, `TestARoundThatDoesNotExtendTheArchiveStopsTheServer`,
`TestOnlyAHeadThatFiveSignedHasAnEffect` and `TestAServerDoesNotStartUnlessItKnowsThatItHasNotForked`.
