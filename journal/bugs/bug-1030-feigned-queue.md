# 1030: members who feign a queue abort any round (open)

**Result: `feigned-queue` and `unseen-queue` are both narrowed, and stay open.** Members must now really fill a port, and a slow port is seen sooner. No rule for vouching can mend both.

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

## The fix: weigh members by the port's time

Those rules all counted members. A port can instead measure how much of its own time they used, which no caller can feign. So a server now declines only if the turns of held-up members add up to a long break, and a lost packet holds nobody up.
Long rounds, which had no rule, lose served time in the same way.

| at 30 s, against one scripted server | before | now |
| --- | --- | --- |
| 5,000 members lose a packet on purpose | **aborts** | not reported |
| 14,000 call in a burst at a port's full rate | **aborts** | published |
| 16,000 do | **aborts** | **aborts** |
| a slow port lets 1,000 through | **thin** | aborts |
| it lets 700 through | **thin** | **thin** |

The first design counted a turn as up to 100 ms, and so saw a queue of 75. Its review said that strangers could make turns that slow. We measured a member's mean turn on a real port, on one core, with a short computation for a handshake:

| beside | a turn |
| --- | --- |
| 100 members who call again and again | 0.67 ms |
| 200 strangers who do so too | 0.77 ms |
| those, and one goroutine that never waits | 20 ms |

So handshakes alone do not make turns dear, but other work does. A turn therefore counts as 10 ms at most. The review also asked to charge only the port's mean turn. That was left out: the cap already bounds what a member gains by choosing its moment.

## Cost

- At servers that are starved of CPU, 750 members now do what took 4,096. They must still be an eighth of the crowd.
- Strangers who take three quarters of a port's time hide a real queue. They needed about 97%.
- A real burst that a port clears within a long break aborts no round, and nor does loss on a full uplink.
- Bug 780's drill had 12 turns a second, and scaled the floor by hand. Unscaled, neither rule would see it. It was not played again.

## What is left to try

- **A late close.** [Its design](../late-close.md) failed its review. A queue that outlasts the delay brings back the same choice.
- **A cheap proof of membership in the hello,** so that each member has one turn. The argument above assumes that callers are unknown until they leave the queue. Whoever sees the hello must not learn who calls.
- Room for one upload of each member does not help by itself. These callers wait for a handshake, before anyone knows that they are members.

## Test

`TestMembersWhoPretendToBeHeldUpAbortNoRound` and `TestAQueueThatLetsFewThroughThinsNoRound` have the table's cases, and are marked at the new thresholds.
`TestTrapLostPacketsHoldNoCallerUp` and `TestTurnsAddUpToTheTimeThatTheirCallersUsed` have the port's side.
