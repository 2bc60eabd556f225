# Sending a voided round's post again could name its sender

## How it showed

The review of b1f8cdc found it.

Two liars read a round's texts, and withheld their own shares. With the network they made the round look stuck, and three honest operators joined them in voiding it.
The network then kept one client out. Every text came back but one, and that was the client's. The simulation showed it for 3 seeds of 3.

## Cause

A client sent a voided round's post again by itself, like the post of any round that failed. But no other failed round has had its texts opened.
No delay helps, because the absence of a known text is what gives the sender away.

## Fix

The outbox marks such a post as *kept*. It goes in no round until its owner releases it, and cancelling erases it. Later posts pass it.
The mark is in the snapshot, and follows from the record. So after a crash the client comes to the same mark again.

- The page shows the post, says why it is kept, and asks before it sends it again. The client in a browser has the same page.
- `lanternwall post` says so and fails. `lanternwall post --kept` asks about each kept post.
- `lanternwall client` says that a round was voided, with a post or without, because its output may be logged.
- The package `client` has the events `Kept` and `Released`, `Waiting.Kept` and `Client.SendAgain`.

The servers' part:

- `vote void` refuses on a server that has opened the texts, in this run or an earlier one. Its `status` says that it has them.
- A vote to void cannot be taken back. So liars can add their two votes after the voters have opened the texts. The posts are then kept, as after any void.
- Once a server has seen the void, its feed sends no share, not even one that was released before.
- The operators' guide asked for three servers that lack a seed, and two of those could be the liars. It now asks for five. The network cannot fake that, because three honest servers had every seed.

## Cost

A voided round's posts no longer come out by themselves. A program that uses `client`, and ignores `Kept`, leaves them in its queue.
An owner who sends such a post again takes the old risk, knowingly.
If three servers have the texts and no fifth can ever open them, an operator must delete one server's copy before it can vote.
A slot's byte for *sent* now also holds the reason. Older folders load. An older program calls an outbox with a kept post damaged.

## Test

`TestLiarsCannotLureOperatorsIntoExposingASender` is the attack. Every schedule of the simulation now requires that a voided post waits for its owner.
`TestAVoidedPostGoesAgainOnlyOnItsOwnersWord` adds crashes, and `TestKeepingAPostShowsNeitherOnTheWireNorOnTheDisk` compares traces.
`drill/stuck` voids rounds of real servers. No native speaker has read the new sentences.
`TestTrapAServerThatHasTheTextsDoesNotVoteToVoid` and `TestTrapNoShareLeavesOnceTheRoundIsVoided` have the servers' part.
