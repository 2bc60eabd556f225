# An old herald made a client set 86 MB aside

## How it showed

A reviewer found it by reading. A test showed that after one large round, any server could have a client make that much room for every message.

## Cause

Any true herald raised a connection's limit, for as long as the connection lasted.

## Fix

A herald counts only for a round whose details were asked for on that connection, and have not come. The room ends with the next details.

## Cost

If a client skips ahead while a very large round is on its way, it may lose that connection. A liar that was asked for such a round still gets the room for it.

## Test

`TestAReplayedHeraldGetsNoRoom`.
