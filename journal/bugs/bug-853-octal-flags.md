# `--min-crowd 0100` gave 64

Found by a model that wrote none of the code.

**How it showed.** That, and `invite --from 0501` printed number 321 again.

**Cause.** The library of flags reads a leading zero as octal.

**Fix.** The wrapper of [bug 852](bug-852-empty-flag.md) reads every number as decimal.

**Cost.** `0x10` and `1_000` are refused.

**Test.** `TestNoFlagOfAnyCommandIsMisread`.
