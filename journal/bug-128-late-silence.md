# Client ports that go silent within a round thin it

Found by a reviewer of [bug 27](bug-27-thin-round.md)'s fix. **It is open.**

## How it showed

Seven real servers had 120 clients, and a proxy before each client port. Four proxies passed no more bytes after a round's first offers. The round was published with 119.
In the simulation it was published with 112.

## Cause

A server notices that its clients have gone only if it gets no offer at all in the round. A client gives each silent server a whole turn, and the third gets all the time that is left.

## What was considered

Nothing was built. A server could decline if it had far fewer offers than in the round before. Members could then make any server decline, by coming and going: see [bug 127](bug-127-lone-member.md).

## Test

`TestARoundIsNotThinnedByPortsThatGoSilentAfterItsFirstOffer` is marked `late-silence`.
