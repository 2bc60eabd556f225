# 1030: members who feign a queue abort any round (open)

**Result: neither `feigned-queue` nor `unseen-queue` is mended.** No rule for vouching can mend both. A round that closes late might, and is not built.

This is the price of [bug 780](bug-780-overloaded-fronts.md)'s fix, whose author noted it. It was listed as a limit, but it breaks two promises with no more than one faulty server.

## Cause

A server declines to vouch when many members come out of its queues too late. A member can drop a packet of its own handshake, and then send no upload.

## What was tried

Three rules were built in turn, and played against one scripted server. None was kept.

| the server declines | a real queue, 5,000 get through | a real queue, 1,000 get through | 5,000 pretend | 1,000 pretend |
| --- | --- | --- | --- | --- |
| as today | aborts | **thin** | **aborts** | published |
| for over 20 members | aborts | aborts | **aborts** | **aborts** |
| only beside a slow log | **thin** | **thin** | published | published |
| only if callers still queue at the deadline | aborts | **thin** | **aborts** | published |

The script is the same for a real queue and a feigned one, and that is the difficulty. Take a run in which a queue keeps honest members out.
Hostile members can send the same packets at the same times, and a stranger can stand in for each caller that never got through. Every server then sees the same in both runs.
So whatever is decided at the deadline either publishes the first round without those members, or aborts the second.

## What is left to try

A server that sees a queue could put off its Vouch, and go on admitting. Pretenders would then only delay a round.

- Clients send nothing after the deadline. They would have to go on until the round closes, and every wait that counts from the deadline would have to move.
- The delay needs a bound, since a round must be out within two periods. A queue that outlasts the bound brings back the same choice.
- Room for one upload of each member does not help here. These callers wait for a handshake, before anyone knows that they are members.

## Test

`TestMembersWhoPretendToBeHeldUpAbortNoRound` is marked `feigned-queue`, and `TestAQueueThatLetsFewThroughThinsNoRound` is marked `unseen-queue`.
