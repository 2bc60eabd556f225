# A server could sign a step twice after two losses in one block

**Found by** a model that read the rule for lost votes. A test then showed it.

**Cause.** A server that has lost its data can resume one block below its last vote, if no peer has that block. Its new votes were appended after the marked one.
A copy that was cut between them still reached the mark, and passed for whole.

**Fix.** A step below the last one rewrites both files, in the order of their steps. The marked step is then always last, so any cut shows.
A second step in the mark would have needed a new format, and a rule for when it may go back.

**Cost.** In that one block, each vote writes both files whole.

**What has no fix.** A home that goes back to a copy from the last block, with the data lost too, has the very bytes of a server that lost its data at the moment of that copy. That one must sign, or five servers could not go on.
It is a rolled-back machine, and is listed under the limits.

**Test.** `TestACopyThatIsCutHidesNoStepBelowTheMark` failed before the fix.
