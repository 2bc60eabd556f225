# `post` hung while the client was suspended

Found by a model that wrote none of the code.

**How it showed.** After Ctrl-Z on `client`, `post` and `post --cancel` printed nothing. `post` outlasted Ctrl-C, and handed its text over later.

**Cause.** The first request had no time limit, and Ctrl-C counted only after the handover.

**Fix.** That request gets 20 s, and Ctrl-C ends it. Any command that still runs 10 s after its first signal says so.
Later requests have no limit, since the client may already have the text.

**Cost.** None.

**Test.** `TestACommandSaysThatASuspendedClientDoesNotAnswer`, `TestAPostCanBeCancelledWhileItsClientIsSuspended`.
