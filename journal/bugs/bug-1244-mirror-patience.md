# A mirror gave up on its list, and was slow to ask for a text

Models that wrote none of the code found both by reading.

**Cause.** A mirror exited if the disk kept it from erasing a withheld post, where a server waits. And it had one backoff for all its sources, so those that lacked a text made it wait up to an hour for the one that was down.

**Fix.** It waits for its disk, and serves nothing meanwhile. It also asks each source on its own, as a server does.

**Cost.** While a text is missing, a source that is down is asked every four seconds, and the others twice as often as before. `bulletin.Reader` has a new method, `Sources`.

**Tests.** `TestAMirrorWaitsUntilItCanApplyItsList` and `TestAMirrorSoonFetchesATextWhoseOnlyHolderWasDown`.
