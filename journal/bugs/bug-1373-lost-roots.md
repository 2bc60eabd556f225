# Five lost disks abort up to four rounds (open)

It is the known issue `lost-roots`. Found by a model that checked the promises. It is what [bug 602](bug-602-lost-roots.md) left, and was listed as a limit, with no proof.

**Cause.** Each root has five holders, so five lost disks lose one root of every dealing. No claim under such a dealing can be opened, and that part has no fix.
But the servers say so only after two repairs have failed, and terms are fixed two rounds ahead. So rounds that begin after the servers are back abort too.

**What was weighed.** Saying so after one repair would let a member and two liars make everyone deal. Nothing else was tried.

**Test.** `TestFiveLostDisksCostOnlyTheRoundThatIsUnderWay` is marked.
