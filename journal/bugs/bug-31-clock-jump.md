# Clocks that were ahead for seconds stopped the bulletin until that time came

## How it showed

The review of b1f8cdc set three clocks a year ahead for ten seconds. The next deadlines were a year away. Right clocks and a restart did not help, and `status` said `serving` with no advice.

## Cause

A block's time is the median of five or more clocks, and CometBFT lets it only grow. The ledger made deadlines from it, and each deadline follows the one before.

## Fix

Five servers can set the ledger's time back. Each votes for that by itself, when the ledger is over 30 s ahead of its clock. The log's time stays ahead, by an offset that the ledger keeps.
The open rounds are aborted unopened, and the next deadlines start afresh. [The protocol](../../docs/protocol/ledger.md#setting-the-time-back) has the rules.
Until then, `status` on a server with a right clock says how far ahead the log is.

We considered refusing a block whose time is far ahead. But that time is fixed by the votes for the block before, so the log would stop for good.
Nor would it help when five clocks share one wrong source.

## Cost

- A new statement, and a new part in a snapshot. A ledger whose time was never in doubt keeps its bytes. A program without this change refuses such a snapshot, but would skip the statement. So the protocol became `lanternwall/3`.
- Up to two rounds are aborted, and their posts are sent again.
- A record is never dated before its deadline. So the aborted rounds can have dates in the future, and the dates then go back.
- A jump of under 30 s is waited out.
- If five clocks are far behind, the ledger now follows them, where it used to wait. The rounds have wrong dates meanwhile. Three such clocks and two liars can do that too.
  At first an operator's vote that had lapsed could then be replayed. That is [bug 152](bug-152-lapsed-votes.md).

## Test

`TestRoundsComeAgainAfterThreeClocksJumpedAhead` and `TestTheBulletinGoesOnOnceTheClocksAreRight` showed it.
`TestStatusNamesWrongClocksAndPostsComeOutAfterThem` has five wrong clocks and no restart. `internal/ledger/clock_test.go` has the liars, replays and a change of era.
