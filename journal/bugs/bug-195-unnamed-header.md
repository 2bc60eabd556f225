# A copy that did not know its last header published a post twice

## How it showed

The fix of [bug 150](bug-150-copies-in-turn.md) listed it as a cost. A test then showed a post in rounds 4 and 5.

A folder is copied before it has made a header with this program. One copy is admitted to round N at the last moment. The other has been cleared for N + 1, and lacks the record of N.

## Cause

A folder that did not know its last header named zeros, and such a header may follow any. That was so after the upgrade, and after an outbox was lost.

## Fix

A client that starts without that name takes one that follows no header, as a new member does. Servers then refuse its header if its key has one in the round before.

A client that has just found a copy still names zeros. It has kept all its posts, so it can repeat none.

## Cost

A single folder loses one round if it is upgraded, or loses its outbox, just after a round that it took part in. It then demotes its first server.

## Test

`TestACopyThatDoesNotKnowItsLastHeaderPublishesNothingTwice` failed before the fix. Its servers are fakes, which follow the real rule.
