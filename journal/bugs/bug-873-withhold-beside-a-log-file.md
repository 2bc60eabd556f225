# A mirror could not withhold beside a file called `log`

Found by a model that wrote none of the code, while it tried to break the fix of `withhold` before an upgrade.

**How it showed.** `withhold` refused, and the text stayed served.

**Cause.** That fix looked for an older server's log in a mirror's folder too.

**Fix.** It looks only in a server's.

**Cost.** None.

**Test.** `TestAMirrorCanWithholdBesideAFileCalledLog`.
