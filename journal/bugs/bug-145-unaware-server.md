# Two censors could thin a round beside a server that did not know that it missed uploads

Found by the author of [bug 129](bug-129-censored-crowd.md)'s fix, who attacked it. If the senders do not know either, it is [bug 212](bug-212-unnoticed-loss.md).

## How it showed

In the simulation, no forward reached server 5, and two censors held all but two of 8 clients. They kept two servers' Absents out of the log for 4 s. The round was published with 6.
They do not need to choose the blocks. It is enough to keep a second Vouch from those two servers, which then name server 5 half a period late.

## Cause

Server 5 vouches, and names nobody. Its vote, the censors' and two more closed the round, before three servers had named it as absent.

## Fix

A server that has named another puts off its vote while more names could still admit a submission. The censors need two such votes, so the third name comes first.
See step 4 of [Absent servers](../../docs/protocol/round.md#absent-servers). No message and no rule of the ledger changes.

The wait has a limit, because liars may never speak. By then every honest server has ended its own waits, and four blocks have passed.

The first idea was that server 5 waits, when the log shows a submission that it lacks. It was not built, for three reasons:

- One member could make three servers wait in every round, by spoiling their packets.
- Several members could make every server wait for another, until the limit.
- A few blocks are too few, since the censors can delay a name by half a period.

Only a server that has named someone waits now, and members cannot make it name anyone. The wait changes no vote, so it aborts nothing.

## Cost

Two liars and a member can delay a close by two thirds of a period and four blocks, where it was half a period. One liar refuses the forwards of two servers, and the other stays silent.

## Test

`TestAServerThatMissesForwardsDoesNotCloseTheRoundForCensors` was the marked test. `TestCensorsGainNothingByDelayingTwoNames` also had 6 of 8 before the fix.
`TestLiarsCannotHoldARoundOpenByWithholdingNames` has the cost, and `TestWhenNamesAreAwaited` has the condition.
