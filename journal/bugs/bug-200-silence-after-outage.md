# Silent client ports thin the round after an outage

Found by a tester of the fix of [bug 128](bug-128-late-silence.md).

## How it showed

Seven real servers had 150 clients, a period of 20 s, and a proxy before each client port. Five proxies passed no bytes for most of a round, and it was published with everyone.
Then all seven were silent for a round, which aborted as too few. In the next round the same five fell silent again. That round was published with 123.

## Cause

A client whose first three choices fail asks all the others. It did so only once until it had had a receipt again, because overloaded servers seem silent too.
The outage used up that one try for the whole crowd. A server whose port is silent still vouches.

## Fix

A client asks the rest once in every round in which three servers have failed it. It remembers nothing from one round to the next, so it does not matter how the round before ended.

The limit had protected little. We traced every client of *starve-restart*. Overloaded servers give their receipts late, but they give them, and each receipt gave the try back.
So 4,000 clients already dialled 14,000 to 19,000 times in each such round. The servers finished only 700 to 3,000 of those handshakes, because they skip a caller who has hung up.

An earlier attempt gave the try back when a round aborted as too few. That did nothing after a round that stalled.

## Cost

A client that gets no receipt dials up to four more servers in every round, and not just in the first.
`TestOverloadedServersAreNotBuriedInHandshakes` allows eight handshakes a round. Its worst case rose from 6.5 to 7.5.

The drills `starved`, `starve` and `starve-restart` passed with the fix.

That test has only servers that decline. If all seven ignore offers, or answer a period late, a client makes 8.1 handshakes a round. It made 4.5 before. No test bounds that number.

## Checked by a tester

The run with real servers behind proxies was repeated at 237b196. The servers were the same for both kinds of client.

| 150 clients | of 1f161f6 | with the fix |
| --- | --- | --- |
| let in beside five silent ports, after one silent round | 145 | 150 |
| the same, after two silent rounds | 121 | 150 |
| dials in the first and the second silent round | 900 and 500 | 900 and 900 |
| dials in each of two rounds with two silent ports | 104 and 112 | 112 and 118 |

So an outage costs six dials a client in each round, and the number did not grow in the second.

Two liars gain nothing from the fix. In virtual time, a client's first two servers took every pair of nine behaviours, for 3,888 rounds in all. The handshakes were exactly as many as before the fix, and no round was missed.

## Test

`TestOnePortThatAnswersIsEnoughAfterAnOutage` lets the first round end as too few, as stalled, and as published. Each fails without the fix.

`TestAClientAsksEveryServerOnceUntilItGetsIn` demanded the bug: a client was not to ask all seven in a second silent round.
`TestAClientAsksEveryServerOnceInEachRoundThatItMisses` replaces it. It demands exactly one offer to each server in each silent round.
