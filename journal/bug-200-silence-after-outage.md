# Silent client ports thin the round after an outage

Found by a tester of the fix of [bug 128](bug-128-late-silence.md). It is open.

## How it showed

Seven real servers had 150 clients, a period of 20 s, and a proxy before each client port. Five proxies passed no bytes for most of a round, and it was published with everyone.
Then all seven were silent for a round, which aborted as too few. In the next round the same five fell silent again. That round was published with 123.

## Cause

A client whose first three choices fail asks all the others. It does so only once until it has had a receipt again, because overloaded servers seem silent too.
The outage used up that one try for the whole crowd. A server whose port is silent still vouches.

## What was tried

- Asking in every round buries overloaded servers in handshakes: see bug 128.
- Giving the try back when a round aborts as too few passes the test below, and the client's tests of overload. It was not kept.
  It does nothing after a round that stalled. And a queue of handshakes can make rounds abort as too few, so every client would then lengthen that queue. The drills of overload were not played with it.

It takes more than two faulty ports, in two rounds running. [The rule on fallen crowds](../docs/protocol.md#a-fallen-crowd) bounds it.

## Test

`TestOnePortThatAnswersIsEnoughAfterAnOutage` is marked `silence-after-outage`.
