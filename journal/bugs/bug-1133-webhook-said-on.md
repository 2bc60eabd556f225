# The desk called a failing webhook on

Found by a model that wrote none of the code. A test then showed it. It was not run with real programs.

**How it showed.** Saving the same address again showed "It is on", while the calls still backed off.

**Cause.** Every save cleared the problem, but only a new address is tried at once.

**Fix.** Only a new address clears it.

**Cost.** None.

**Test.** `TestSavingAFailingWebhookAgainStillShowsItsProblem`.
