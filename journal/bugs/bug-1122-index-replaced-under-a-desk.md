# `withhold` replaced a running desk's index

**Found by** a model that wrote none of the code. It flipped a bit in the index's first page, and withheld a post. Up to half of the searches for another post then said "No post matches". An index of an older format did the same.

**Cause.** Opening an index replaces one that cannot be read. `withhold` did that without the desk's lock.

**Fix.** It replaces the index only while it holds that lock. Otherwise it says to stop the desk, which is the cost. The finder's script was not run again.

**Test.** `TestErasingReplacesOnlyAStoppedDesksIndex`.
