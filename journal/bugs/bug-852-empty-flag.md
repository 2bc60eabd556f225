# An empty `--passphrase-file` made an unlocked folder

Found by a model that wrote none of the code.

**How it showed.** A script passed a variable that was not set. `join` succeeded, and the folder had no passphrase.

**Cause.** Every command took an empty value for a flag that was left out. Only `--proxy` had a check of its own.

**Fix.** [One wrapper](../../cmd/internal/cli/flags.go) round every flag refuses an empty value, another flag in a value's place, a negative number, and a zero that would mean "left out".
At first it also refused a flag with two values. That broke a script which overrides its defaults, so the last value counts, as in most programs.

**Cost.** A script must leave out a flag that it has no value for.

**Test.** `TestNoFlagOfAnyCommandIsMisread` walks the tree of commands.
