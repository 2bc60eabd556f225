# A second step of the servers' clocks published thin rounds

A tester of [bug 256](bug-256-clock-set-forward.md)'s fix found it. The bug is older than that fix.

## How it showed

With real servers, 120 clients and a period of 20 s, all seven clocks were set 20 s forward. Ten seconds later they were set 11 s further.
The open rounds aborted, as they should. But the next four were published with 109, 107, 109 and 119 clients.
With a second step of 13 s, three aborted as too few. That used up the rule on fallen crowds, and the fourth was published with 87.

## Cause

A client learns of such a step from a record that closed in its future. It then asks the servers for the time, but did so at most once in four periods.
Until then it uploaded late. The servers vouched for those rounds, because they began after the step.

## Fix

Only a poll that a record has caused now puts off the next such poll, and only until the correction moves.
So a lying entry cannot use up the allowance either, by disputing the time. That way was found by reading.

Two liars gain nothing. A record needs five signatures, and the correction moves only on the word of three servers.

## Cost

Servers whose clocks keep stepping forward are polled once for each record. If only the log's time is ahead, records cause one poll in four periods, as before.
A client whose clock is behind may now poll twice: for a Status, and for a record that comes before the replies.

## Test

`TestAClientFollowsEachStepOfTheServersClocks` failed at the second step, and `TestAFalseDisputeDoesNotHideAStepOfTheServersClocks` has the liar.
`TestAPollThatCorrectsNothingIsNotRepeated` has the limit.
