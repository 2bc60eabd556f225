# Started too soon in a moved home, a server said that it needed no help

A model that wrote none of the code found it on the real programs.

**Cause.** A moved home has no log, so nothing shows which program it is for. The server waited for the members, and its reason ignored its peers' version.

**Fix.** It says that they run another version. It still makes the empty folders and `era.toml`, as the old program would. It does not [adopt](bug-1087-old-undo.md) the list of withheld posts.
An earlier try was given up because its test's stand-in for an old server spoke only in the founding era.

**Cost.** None.

**Test.** `TestAMovedServerSaysThatItsPeersRunAnotherVersion`.
