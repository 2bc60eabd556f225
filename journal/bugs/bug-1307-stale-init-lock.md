# A stale `init.lock` let `init` replace the settings of a home in use

**Found by** a model that wrote none of the code. It saw the file stay after a kill, and read the rest.

**Cause.** That file means that [an attempt was cut short](bug-1248-init-cut-short.md). A kill after the key was written left it in a finished home. If the key was later missing, `init` replaced `server.toml` and the card.

**Fix.** The file counts only in a folder that has no `federation.toml`.

**Cost.** An `init` that is killed in a folder which already had that file needs another folder.

**Test.** `TestInitSparesAHomeThatWasUsedBesideAStaleLock` failed before the fix.
