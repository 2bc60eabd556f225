# A mirror without its list served a withheld post again

A model that wrote none of the code found it on the real programs. An operator moved `data` aside, and served it with `mirror`. The mirror found no list there, fetched the withheld text, and served it.

## Cause

A missing list was an empty list, and the archive dropped each notice's reason that the list lacked. Deleting a mirror's list, or an entry in it, did the same.

## Fix

The archive's own notices count as entries, unless the list has one for that post. They are added to the file, so that `--undo` can lift them.
Refusing to start was rejected: it would not help a mirror that is running.

## Cost

Whoever copies another operator's archive as files takes on its withholdings, and must undo each. A notice in a file that is unreadable at the start is not counted.

## Test

`TestOnlyALiftingBringsATextBack`.
