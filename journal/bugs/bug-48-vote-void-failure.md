# Two tests failed once at `vote void`, and the error hid its cause

This bug is **closed as not repeated**. With no known cause it can have no marked test, so it is not among the known issues.

The cause of that one run was **not established**. One way to fail just so is mended. The failure has not been seen again.

## How it showed

The review of b1f8cdc found it. `TestALostSeed` and `TestFalseHashesAndALostKey` both failed in one run, on two cores of a machine at a load of up to 115.
Both said `no server answers on 127.0.0.1:…: start it`. That server had just answered, and logged no crash.

## Cause

At that commit the sentence stood for any error: a refused connection, a dropped one, or no answer within 10 s.

A vote asks for the status ten times a second, until the log has the vote. It gave up at the first question that failed.
So one lost or slow answer ended `vote void` with that sentence. The tests' own questions are simply asked again, which would explain why only the command failed.
Nothing that was kept of the run shows that this is what happened.

## What was tried

- Both tests ran three times each, at the lowest priority, on two cores that other drills and busy loops also used. Each server was also asked for its status without a break, about 60,000 times in all.
  All six runs passed. The only errors came from servers that the tests had just killed. The slowest answer took 2 s, and answers grew slower with the load.
- The status and the vote were read for a panic while a round is being voided. None was found. No handler's request was dropped in those runs.
- The review guessed that the machine's ports were used up. That gives the same sentence, as the next section shows.

## Without free ports

Both tests were run once in each of three network namespaces, with the code of b1f8cdc and of 1f161f6.

| the ports for outgoing connections | b1f8cdc | 1f161f6 |
| --- | --- | --- |
| 400, and another process binds all the free ones for 0.3 s in each second | both pass | both pass |
| 40 | cut off after 190 s, without that sentence | the same |
| none at all, for 0.3 s in every 2 s | `TestALostSeed` fails at `vote void`, with that very sentence. The other passes | both fail, at `vote void` and at `status`. The sentence now has "cannot assign requested address" |

So the guess explains the sentence, and the server need not have been at fault. It does not show that the review's machine had no ports. A port that is in use can still be shared by a connection to another address, so it takes a great deal to use them all up.
A command still fails if it cannot open its first connection, and can be run again.

## Fix

A vote goes on asking for its whole 30 s, and reports an error only if the last question failed.
Errors already keep their causes, and a handler's panic is logged. So a second failure would say what it was.

## Cost

If the server dies after it has taken a vote, the command says so after 30 s and not at once.

## Test

`TestAVoteOutlastsAStatusThatGetsNoAnswer` in `internal/ops/operator`. It failed before the fix.

## A test that picked its seed

`TestThreeLiarsBreakAnInvariant` played schedules from seed 135 until one failed, so any change to the protocol could break it.
It is now a script. Three liars send server 4 false shares that agree with those of servers 1 and 4, and the network holds back the others'.
The same script with two liars must do no harm. Both halves held for each of the first 40 seeds. The test plays the first two, one for each kind of table.
