# Moving by the guide destroyed the last copy of a text

## How it showed

A tester of the operator's tools found it. Six operators withheld a post. The seventh moved its server as the guide said, and the text was then on no disk.
`status` said "All is well" before and after.

## Cause

The guide said that the peers have everything in `data/`, and its move and rebuild dropped the archive. `status` warned only a server that was fetching a text: see [bug 76](bug-76-last-copy.md).

## Fix

The guide's move and rebuild keep `data/archive`. An operator who distrusts the old machine copies it with `mirror`, which verifies it.
We first added the archive to the old backup. After a change of era the server then refused to start, because the backup's `federation.toml` could not verify the archive. So both ways use the present file.

`status` names each text that this server has, that three peers say that they lack, and that at most two say that they have.
So two liars cannot hide a last copy by claiming to have it, nor raise the note for a text that no honest server lacks.
A peer that is down or not yet heard counts as neither. Liars could so hide the note while a further two peers had not been heard, until [bug 1203](bug-1203-hidden-last-copy.md).
A server lists only its newest 100 gaps. If three peers have more, `status` says that older texts may be last copies too.

The note is apart from the advice, and changes neither the exit code nor "All is well". Six orders and one holder can be a settled state, and an alarm that never ends gets ignored.

## Cost

A planned move copies the archive. A disk that dies unplanned still takes a last copy with it, unless a mirror has the text.

## Test

`TestStatusNamesLastCopies`. Both of the guide's ways were played by hand with seven processes, after a change of era.
