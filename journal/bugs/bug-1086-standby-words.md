# A server that stood by gave false reasons

A model that wrote none of the code found it on the real programs. A retired server answered `status` for another home with the same port, which was told that its keys were overwritten.

**Fix.** The answer names its folder, as a status does. That costs nothing.

**Test.** `TestAServerThatStandsByAnswersOnlyForItsOwnHome`.

**Still open, with no test.** Started too soon in a moved home, the new program says that it "needs no help", though its peers run another version.
Having `loadFirstLedger` ask `RunsOtherVersion` was tried. Its test did not pass, for a reason that was not found, so it was taken out.
