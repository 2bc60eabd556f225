# Narrow claims: the server's reveals

**Result.** A factored round now has one reveal and one decision before its texts, where it had two of each. If the sheet does not peel, the same
mechanism reveals the slices of a widening and then the wider sheets. Product shares left the feed, and are pulled. The last commit with two reveals is 18949ba6.

## The problem

The feed keeps all that a server has said until the round is published, and sends it all again to a peer that reconnects. That was fine for a product share of 22 MB.
A widening of 500,000 participants has 245 slices of 21.5 MB and a last share of 241 MB, from each of seven servers: 38 GB. No server can keep that, and no restart can wait for it at the feed's 4.9 MB/s for repeats.

Also, every reveal ran a check if its ledger had five hashes before all seven shares had come. That was a wasted pass over the clients in rounds where nobody lied.

## How product shares travel

The options were compared on paper. Only the last was built.

| option | why not |
| --- | --- |
| Keep them in the feed | 5.5 GB of a server's own shares, and six times that of its peers' |
| One stream from a first reveal on; the reader stops reading when its window is full (the first design) | The review found three stalls in it, all from a reader that does not read: a slow peer's stream is left far behind the window, the ten seconds' silence ends the call, and so does the sender's write deadline |
| One request for each reveal | Simplest, but a round trip for every slice: 22 of them at 45,000 participants, with slices of only 377 KB at G = 2 |
| **A request for a run of reveals that the reader has room for, with an offset** | Chosen. The reader always reads, so the links' timeouts need no exception, and "drop what is below the window" becomes "hang up when the lowest reveal that I lack is another" |

**The cache.** A cache of the most recently made shares can be flushed by a liar who asks for far slices. A server instead keeps its own shares by position: from a window behind its lowest unfinished slice to two windows ahead of that.
Anything else is made for the one request, and the peer's next share waits as long as that took.

**A damaged slice.** The design said to do the reveals again from 0. But a step of the feed opens only once in a run, and the other slices are sound. So a server keeps each finished check's coin and sketch, 40 bytes, and reveals only that slice again.

**Steps' numbers.** In the order of the reveals, the last reveal's steps would come after a number of slices that depends on the convicted. A server that lacks the verdict would then have to allow every step 16 bytes for each client:
6 GB for each liar at 500,000. With the last reveal numbered before the slices, it is 48 MB for all the slices' steps.

**Checks.** A task for each check would be 735 tasks that wake at every message. One worker instead steps through a small state for each check, lowest reveal first.

## The review's findings

A hostile review of the design, on paper, had ten findings. These fell to the server. The scripts are in `internal/simulation/widening_test.go`, and the others in `internal/factored` and `internal/round`.

| finding | rule | test | without the rule |
| --- | --- | --- | --- |
| 1. Two honest servers with different G can be made to open one triple under two challenges. The design's guard, that a server's own share is on the opened quadratic, does not stop that | A check's fact covers G and the sheet's hash, and fact 0 covers the shape | `TestAServerThatWidensDifferentlyJoinsNoCheck` | server 5 sends a share of a slice's coin that is on another quadratic |
| 2. A round can end before its record has terms | Co-sign only when final | `TestARoundThatEndsFirstIsSignedOnlyWithItsTerms` | servers sign a record without terms |
| 3. A liar could forge terms that Opened does not cover | Save, hash and serve the same bytes, without terms | the simulation checks each saved and served record | not tried |
| 4a. Liars carry three servers ahead, and fall silent | Ask anew when the window has moved | `TestLiarsWhoFallSilentHalfwayDoNotStallAWidening` | the round never ends |
| 4b. A link that breaks often never delivers a long share | An offset | `TestAShareArrivesOverALinkThatKeepsBreaking` | the round never ends |
| 4d, 4f. A restart loses a pending hash, or a finished server stops helping | Make and commit every share in every run | `TestAHashThatARestartLosesIsSubmittedAgain`, `TestServersThatHaveFinishedHelpAgainAfterARestart` | not tried |
| 7. A server that is widening must not vote to void | It counts as having the texts | `TestAServerThatIsWideningHasTheTexts` | not tried |
| 8. Work, memory and disk without bound | Rests, bounds before storing, a window, one widening at a time | `TestAShareIsSentAgainOnlyAfterARest`, `TestOnlyARoundsOwnStepsHaveASize`, `TestMemoryStaysWithinItsBoundWhateverIsPosted` | over the bound; two rounds widen at once |
| 10. Only witnessing separates the sides of a fork | It gates every product share, cached or not | `TestOneServerOnAForkedLedgerExposesNoSender`, `TestAServerOnAForkedLedgerReleasesNoShare` | a share leaves before the verdict |

**Finding 7 was not taken as written.** It says that a server with the sheet can finish. That is false with three faults: two liars commit false hashes of one slice, and a third server is lost for good.
Every restart then accepts the sheet again, so no operator could ever void the round. The server therefore stops counting as having the texts when its widening has not moved for 120 periods.

## What failed, and wrong guesses

- **No small shape overflows with the simulation's two to nine clients.** The narrowest sheet has 40 cells, and takes some 25 posts. Tags cannot be chosen either, since the shifts come after the close. `Kind.WidenAbove` widens a sheet that has peeled.
  With it, 258 of the first 1,500 schedules widened. None really overflowed, not even with 20 attackers who all posted, so the crowded schedules now have 30.
- **Random restarts hardly reach the widening's steps.** In those 1,500 schedules, 9 of its 18 checks' steps saw no restart, and no server was wiped in a widening. The rates are higher now, and a script restarts and wipes a server at every step.
- **The simulated liar was too polite.** It withheld a share and then closed the connection, so the reader asked again. The script for 4a passed without its rule until the liar kept the connection open.
- **Resting for all the time that a repeat took** included the time for which a Send hung on a dead link. An honest peer that had restarted would have waited as long again. Only a chunk that was delivered counts.
- **A script that kept a source out by closing server 5's door** relied on its seed: with other draws, server 5 was the source's entry already. It now also checks that the source is out.

## Costs

[The protocol](../docs/factored-tables.md#memory-and-disk) has the bounds on memory and disk. In the memory test, with 1,024 posts and a check of every slice, a server took 2.9 MB more than at the verdict.
The bound there is 4.7 MB, and the peers' slices alone are over 7 MB. Memory was not measured at full size.

The simulation is no slower. These are CPU seconds for 80 schedules of each kind, from seed 401, with both programs running at once. One run each:

| | 18949ba6 | now |
| --- | ---: | ---: |
| factored | 55.8 | 51.6 |
| whole | 31.1 | 30.5 |

An earlier pair, on a busier machine, gave 72.8 and 69.3 for 100 factored schedules, and 19.6 and 22.2 for 50 whole ones.
Of 3,200 schedules, half of them factored, 554 widened a round and 44 overflowed a sheet. None failed.

## A hostile reading of what was built

A model that wrote none of it read the code at db0e631f, and ran nothing. It found no linked sender, and no false or split record. It found the changes from the reviewed design sound, the points in GF(16) among them.
It did not read the assembly, the audit, the claim or the ledger's snapshots. These findings are open:

| finding | the fix that it proposes |
| --- | --- |
| A server that catches up gives a peer 20 s for all, so a very large round may never arrive. That is `large-catch-up` | Time out on a lack of progress, and end the sender's work when the caller hangs up |
| Any five-signed brief of a large round raises a reading client's limit, however old it is. A liar can replay one, and have 86 MB set aside | Honour it only for a round that the client has asked for, and for one message |
| Two liars who take turns to ask for product shares again keep a server's cores busy. An honest pass waits for two makings at most | One rest for all peers together |
| After a restart, a server lets its operator vote to void until it has accepted the sheet again | Keep that fact on disk. [Since done](bugs/bug-1202-void-after-a-restart.md) |
