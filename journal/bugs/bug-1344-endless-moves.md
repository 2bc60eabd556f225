# A liar that kept announcing new URLs grew a reader's log and memory

**Found by** a model that wrote none of the code, by reading. A test then showed it. Twenty moves made 21 lines in the log, where one in five minutes was meant.

**Cause.** The limit on reported errors was kept by URL, and a server signs its own. The reader's list of `Retry-After` pauses had the same mistake.

**Fix.** Errors are limited by source, and all addresses that have been left share one more place. Pauses of such addresses are forgotten.

**Cost.** A server's first error at a new address may be reported five minutes late.

**Tests.** `TestAServerThatKeepsMovingCannotFloodTheLog` and `TestPausesOfAddressesThatWereLeftAreForgotten`.
