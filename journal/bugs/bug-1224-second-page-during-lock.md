# An extension's second page misreported a lock

Found by a model that wrote none of the code, in Chromium.

**How it showed.** During Lock in one page, another said "could not go on", and offered to try again. It then went on saying "locked" after the first had unlocked, and opened with any passphrase.

**Cause.** The background stopped and started the client without telling the other pages. A start of a client that runs checks no passphrase, since every page may then open it.

**Fix.** The background says "starting" before it stops the client for a lock, a pause or a new key. It says "running" after a start, and pages that still ask for a passphrase or a link then open.

**Cost.** None.

**Test.** `TestASecondPageFollowsALockAndAnUnlock` showed both faults in Chromium without the fix.
