# `lock` reported success before the outbox had its new key

**Found by** a model that wrote none of the code, by reading.

**Cause.** `SetPassphrase` dropped the error of its last two writes, since the next start tries them again. Until then an old, unlocked identity opened the outbox.

**Fix.** It returns an error, which says that the new passphrase is set, and what is left to do. That costs nothing.

**Test.** `TestNoOutboxOpensAcrossAChangeOfPassphrase` now asks for that error, and failed before the fix.
