# A list of withheld posts that was cut short brought posts back

## How it showed

A tester suspected it by reading, and the test below showed it. An empty `withheld.toml`, or one cut between two entries, passed for a shorter list. The posts came back.

## Cause

Any such file is valid TOML.

## Fix

The file now begins with a line that promises a closing line. A file with the first and without the second is refused. So is one that has neither a closing line nor a list.
A running server then keeps its last list, and logs an error. A stopped one does not start. Older files, and files written by hand, still load.

## Cost

An older file that is cut between two entries is not noticed, until `withhold` has written it anew. A deleted file still means an empty list.

## Test

`TestAListThatIsCutShortIsRefused` cuts a file at every byte. See also `TestOlderListsAndListsEditedByHandLoad`.
