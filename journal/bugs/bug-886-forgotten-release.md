# "Send it again" was forgotten if the tab closed within a minute

**Found by** a model that wrote none of the code. It pressed "Send it again" in a visit to a long round. The page said "You may leave", and the tab was closed ten seconds later. At the next visit the post was kept again.

**Cause.** The changes held only each older post's ID and Cancel. So only the snapshot, every 60 s, saved a release. `State.Unsaved` was false meanwhile, so the page did not warn.

**Fix.** The word that holds a Cancel now holds a release too, so the file keeps its size. Until a release is in the folder, the post is `Releasing`, and a tab asks before it closes.

**What failed.** The changes can release only a post that the snapshot has as kept. We tried a snapshot after each record that could leave a post kept. `TestAutosavingKeepsTimeWhateverTheNetworkDoes` refused the extra write.

**Cost.** No write is added. A post that was kept since the last snapshot, or has no salt, still takes up to a minute. It counts as unsaved for that long.

**Tests.** `TestTheChangesSaveARelease` failed before the fix. `TestSendingAgainOutlastsACrashOnceItIsCalledSaved` plays both cases with a whole client.
