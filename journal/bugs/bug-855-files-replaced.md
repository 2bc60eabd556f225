# `init` and `mirror` overwrote files that they had not made

Found by a model that wrote none of the code.

**How it showed.** `init` in a home without its key replaced `server.toml`. `mirror --dir .` replaced another federation's `federation.toml`.

**Cause.** `init` looked only for a key. A mirror passed over a file that it could not use, and then saved its own.

**Fix.** Both refuse. A mirror still replaces a damaged file beside its own archive. An `init` that fails removes what it wrote.

**Cost.** After a crash in the middle of `init`, its files must be removed by hand.

**Test.** `TestInitReplacesNoFile`, `TestAMirrorReplacesNoFederationFileThatItDidNotMake`.

**What the first fix missed.** A second tester had `newsroom page` replace a site's `index.html`, and a mirror take any folder called `archive` for its own. Both are refused. `TestThePageReplacesOnlyItsOwnFiles` has the first.
