# The new `withhold` locked the old server out

A model that wrote none of the code found it. In a home of cd2b45a, the new `withhold` wrote a list that the old program refused. Neither program would then run, and the old one's advice, to restore the list, brought the post back.

**Cause.** Only the server asked whose data it had. The commands did not.

**Fix.** `withhold`, its `--undo`, `resume` and every vote but the upgrade call `upgrade.CheckDone` first. They change nothing, and name the old program.

**Cost.** Until the upgrade, an operator needs the old program to withhold. That holds for 77fa7de7 too, whose list has today's form: one rule is safer than one for each release.
These commands also read the log's snapshots, and fail if they cannot open them.

**Test.** `TestAFederationOfTheLastReleaseUpgrades` and `TestAFederationOfTheReleaseBeforeUpgrades` compare the home before and after.
