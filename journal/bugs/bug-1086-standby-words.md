# A server that stood by gave false reasons

A model that wrote none of the code found both on the real programs.

- A retired server answered `status` for another home with the same port, which was told that its keys were overwritten. Its answer now names its folder, as a status does.
- Started too soon in a moved home, the new program said that it "needs no help". It now says so if three peers run another version. It still writes to that empty `data`.

That costs nothing.

**Test.** `TestAServerThatStandsBySaysWhyAndOnlyForItsOwnHome`.
