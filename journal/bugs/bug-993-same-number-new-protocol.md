# A new protocol had the last release's number

A review found that this program and 77fa7de7 both said `lanternwall/5`, and gave their logs one version, though their messages and rules differ. `vote upgrade` said "Nothing to do" to a server of 77fa7de7.

**Cause.** The changes were made before 77fa7de7 counted as released.

**Fix.** [New versions, and a second fence](../upgrading.md#from-77fa7de7). It costs a federation one vote and a pause.

**Test.** `TestAFederationOfTheLastReleaseUpgrades`, with both real programs and both kinds of table.
