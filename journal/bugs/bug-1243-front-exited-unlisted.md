# A front exited when its server was restored without `fronts.toml`

A model that checked a run against the promises found it.

**Cause.** A front took "not listed" for a mistake in its file, even if it had linked before.

**Fix.** One that has linked says what to do, reads its file again, and keeps trying.

**Cost.** A front that was removed runs, with its ports shut, until it is stopped.

**Test.** `TestAFrontOutlastsItsServersListOfFronts`.
