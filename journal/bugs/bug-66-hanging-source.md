# One hanging source kept a mirror at 503

## How it showed

It was found by reading the fix of bug 5. A mirror had two sources, named with `--server`, and one of them hung. The mirror had every round, but answered 503 for the newest, and for its front page.

## Cause

A reader of named sources waits for all of them before it calls a round unpublished. The mirror gave that question ten seconds, and a hanging request takes 30 s to fail.
The mirror also asked nothing until `Latest` had returned, which a dripping source could put off.

## Fix

When its deadline passes, `Round` counts the sources that have not answered as down. The mirror asks from its start, and measures its ten seconds from the question.

## Cost

A named source that lies that there is no later round is now believed if the others take over ten seconds to send it. Before, they had to be down.
While it catches up, a mirror fetches one more round every two seconds.

## Test

`TestOneHangingSourceDoesNotKeepAMirrorUnsure` and `TestAtADeadlineAHangingSourceCountsAsDown` failed before the fix.
