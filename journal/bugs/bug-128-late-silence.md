# Client ports that go silent within a round thinned it

Found by a reviewer of [bug 27](bug-27-thin-round.md)'s fix.

## How it showed

Seven real servers had 120 clients, and a proxy before each client port. Four proxies passed no more bytes after a round's first offers. The round was published with 119.
In the simulation it was published with 112.

## Cause

A server noticed that its clients had gone only if it got no offer at all in the round. A client gave each silent server a whole turn, and the third got all the time that was left. It never asked the other four.

## Fix

Only uploads are limited to three, and offers are not. So a client whose third turn brings no receipt [asks all the other servers at once](../../docs/implementation/client-timing.md#getting-into-a-round), up to 3 s before the deadline.
The round is then published with everyone. No server has to guess why it hears nothing.

These were considered, and not built:

- A server declines if it has far fewer offers than before, or if its standing connections fall silent. Members could then make it decline, by coming and going: see [bug 127](bug-127-lone-member.md).
- A server dials its own client port, or its peers do. That needs a privileged connection, or strangers could fail the probe by a flood. And an attacker would let the probe through.

## Cost

Up to four more handshakes and offers for a client, in a round in which three servers have failed it. Overloaded servers look silent too, so they get those when they can least afford them.
A first version asked in every such round, and failed `TestOverloadedServersAreNotBuriedInHandshakes`. A client then asked only once until it had had a receipt again. That caused [bug 200](bug-200-silence-after-outage.md), and it now asks once in each round.

## What is left

- A client that reaches no honest server is left out. No server can tell it from one that has left.
- The last offers need about four round trips and a block. On a long or thin line they can come too late.
- A port that goes silent just after *send* costs one of the three uploads. Two liars can take the other two.

[The rule on fallen crowds](../../docs/protocol/round.md#a-fallen-crowd) bounds these. Each needs three faulty servers, or the network.

## Test

`TestARoundIsNotThinnedByPortsThatGoSilentAfterItsFirstOffer` has the simulation's case, and `TestOnePortThatAnswersIsEnough` has one real client. The workload *starve* passed with 1,300 clients in place of 4,000. The run with real servers behind proxies was not repeated.
