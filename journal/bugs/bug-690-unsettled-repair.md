# Bug 690: a server that had lost very many roots never said so

**How it showed.** By reading. A server noted its lost dealings only after a pass in which the peers had answered every request. Requests name a round, and no peer answers once that is published.
So if asking took longer than a round, nothing was noted. The server vouched again after three periods, and never said Rootless. Rounds could then be thin. It needs more wiped servers than the two that are allowed.

**The fix.** Each pass notes up to 4,096 dealings that it asked for in vain, whatever became of the rest. One is lost for good if that happens again after a publication.

**The cost.** None that was seen.

**The test.** `TestLostRootsCountThoughTheRepairOfOthersGoesOn` failed before the fix.
