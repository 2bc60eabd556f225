# A server that was paused denied a published round

A server now says "newest" or "does not exist" only on four reports that it requested after the question came. That adds about 0.5 ms on loopback.

## How it showed

A real server was stopped with SIGSTOP for about half a second, while the others published a round. It then named an old round as the newest in 10 of 10 tries, and denied the new one in 9.
In one process, a server that heard nothing for a moment refused an enrolment under a suspension that had been lifted. The drill's rule `fresh_answers` allowed 20 s, and so saw none of this.

## Cause

A report counted as fresh for three seconds, and the archive could lack a round for five. A mirror relied on its sources' word for 30 s. No such limit can be right, since a pause can fall inside it.

## Options

- **Shorter limits, or noticing a pause by the clock.** The window only gets smaller, and a sleeping machine's clock stops.
- **Wait for a block that is later than the question,** as [bug 287](bug-287-stale-vote.md) and [bug 293](bug-293-stale-vote-called-cast.md) did for one kind of vote. That trusts clocks, takes a block's time, and fails while the log is stalled.
- **Reach the highest tip that any report proves.** Two liars can hold the newest block alone, show its commit and withhold the block.
- **Reach the heights of any four peers.** This was chosen. A false height then only keeps its teller from counting, so no signature need be checked. A peer that is not taking part does not count, since its disk may be old.

The others were weighed by reading, and not built.

## Fix

- `wait.Poll` lets all who wait share the next request, at a bounded rate. It uses no clock to decide what is new.
- `order.Confirmer` has one for each peer. The site, refusals of clients' requests and every `vote` wait for it. The site then waits for every final round.
- The site makes a reply as before. If that reply turns out to be about the present, the request leaves its turn, is confirmed, and is answered afresh. So published rounds cost no more, and a waiting reader holds up nobody.
- An era's log cannot show what the next era has published. So a server whose era's last round is final answers 503.
- A mirror asks its sources after the question. Their denials follow the same rule, so the first three are enough, or one from a named source. The ages that mirrors kept, and their regular questions, are gone.

The old limits remain for the server's state, and to refuse at once.

## Cost

Seven real servers shared four cores of a busy machine, with a period of 2 s. Readers on loopback fetched `/checkpoint` from one. Old and new ran alternately, three times each. No request failed.

| | before | after |
| --- | --- | --- |
| 10 requests a second, median | 0.69 to 0.77 ms | 1.13 to 1.25 ms |
| the same, slowest of 80 | 4 to 11 ms | 15 to 32 ms |
| the same with two servers down, median | 0.67 to 0.74 ms | 1.08 to 1.45 ms |
| 200 readers without a pause, median | 18 to 21 ms | 50 to 52 ms |
| the same, requests a second | 9,000 to 10,300 | 3,800 to 3,900 |

Under a flood each reader waits for the next of 20 polls a second. Between real sites, add the round trip to the fourth nearest peer. That was not measured, nor was a mirror.

A mirror's sources can now tell when it has readers. A mirror whose sources take over four seconds to answer names no newest round.
Readers get 503 for a little longer at a change of era. A cache in front of a site can still keep an answer for its `max-age`.

## Tests

`TestAPausedServerNeverDeniesAPublishedRound` and `TestAServerAsksAfterTheQuestion` failed before the fix.
`TestAConfirmationNeedsTheHeightsOfFourPeersThatTakePart` has the liars, and `TestAFloodOfCallersSharesFewRequestsThatAllBeganLater` the flood. `TestAMirrorAsksAfterTheQuestion` has a mirror.
`fresh_answers` now allows nothing, and judges every answer.

One gap was found by reading. A signer's ledger had a block for a moment before its report named that block. A report now names the block that is being applied: `TestAReportNamesTheBlockThatIsBeingApplied`.
