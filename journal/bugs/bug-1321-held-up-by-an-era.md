# Members who waited through a change of era counted as held up

**Found by** a model that wrote none of the code, from reading. We reproduced it at one port. No round is known to have aborted for it.

**Cause.** The ports stay open through a change of era, and callers wait in the kernel meanwhile. A front took the age of a hello as proof of a busy port, though nobody had been serving it.
Those members then counted for three periods towards the eighth of the crowd that makes a server decline.

**Fix.** The kernel's wait counts only from when the front began to serve the port. A queue after that counts as before. A front that has lost its link begins anew too, and counts as down meanwhile.

**Cost.** None.

**Test.** `TestAWaitAtAnUnservedPortHoldsNoCallerUp` failed before the fix.
