# Old data and an old federation file overwrote a later era's mark

**Found by** the model that reviewed [bug 906](bug-906-lost-at-new-era.md)'s design, by reading. A test with real engines then showed it.

**Cause.** The mark of any other log counted as absent. So the first block or vote in the old era replaced it, and the copy of the votes too. Back in the later era, the server had a permit and no memory of having signed.
That takes peers who still run the old era, such as two liars and two that were away.

**Fix.** Only the mark of an earlier era, by its ID, may be replaced. With any other the log stands still, and reports that it is lost.
The review asked for a stop. We let the server run, because it then hears of the later era and follows by itself, as it did before.

**Cost.** An operator who founds a new federation in an old home must delete `progress`. `status` says so.

**Tests.** `TestTheMarkOfAnUnknownLogIsKept` failed before the fix. `TestOldDataAndAnOldFederationFileLeaveTheMarkAlone` shows that the server still finds its way back, and passed before too.
