# A front exited when its server was restored without `fronts.toml`

A model that checked a run against the promises found it.

**Cause.** A front took "not listed" for a mistake in its file, even if it had linked before.

**Fix.** If its server has been down since their last link, it says what to do, reads its file again, and keeps trying.
A first version did so after any link. `front remove` then ended no front, which the script `fronts` demands.

**Cost.** A front that was removed while its server was down runs, with its ports shut, until it is stopped.

**Test.** `TestAFrontOutlastsItsServersListOfFronts`.
