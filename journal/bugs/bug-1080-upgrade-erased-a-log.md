# An upgrade erased a log that might be of another history

A model that wrote none of the code found it by reading. A test then showed it.

**Cause.** [Bug 902](bug-902-fork-across-era.md)'s fix missed `upgrade.TakeOver`, which erased the old log on any succession. It also wrote an empty permit, which counts for any key.

**Fix.** An upgrade leaves a log by the same rule as a change of era: without a later era's snapshot beside it, the log is set aside. Its permit names the key.

**Cost.** A server that was away during the upgrade keeps `data/aside-1`.

**What is left.** Such a server compares heads, but not ledgers. Nor did one that is given a later `federation.toml` by hand, until [bug 1208](bug-1208-file-copied-in.md).
To run the earlier era first was rejected, by reading: with a restored `data`, the old log would overwrite the later era's mark in `progress`.

**Test.** `TestAnUpgradeErasesOnlyALogThatALaterEraIsKnownToFollow`.
