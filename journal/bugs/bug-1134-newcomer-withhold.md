# A newcomer's `withhold` failed while its mirror was stopped

Found by a model that wrote none of the code. A test then showed it. It was not run with real programs.

**How it showed.** Before `federation apply`, the command could not read `federation.toml`, and erased nothing.

**Cause.** It looked only in the home, and the mirror's file is in `data`.

**Fix.** It takes the mirror's file if the home has none.

**Cost.** None.

**Test.** `TestANewcomerWithholdsWhileItsMirrorIsStopped`.
