# A log was erased before its succession was saved

A model that wrote none of the code found it on the real programs. Each `federation.toml` was a mount of its own, which cannot be replaced. An upgrade from 77fa7de7 then left no server with a log or the succession.

**Cause.** A failure to write that file is only a warning, because `data/era.toml` follows. But the log is erased first, and the upgrade's fence blocks just that write.
Today's program had the same order, so a crash or a failing disk at that point did the same to one server.

**Fix.** `vote upgrade` first replaces `federation.toml` by itself, and neither fences nor votes if it cannot. One server that has the succession is enough, and five vote.
A server that cannot write that file now writes `data/next-era.toml` before it erases anything.

**What is left.** The command cannot see a mount that only the server has, so the changelog says to run it where the server runs.
No fence avoids this. Whatever lets the old program write `era.toml` lets it go on, and it removes the one fence that comes before the erasure.

**The rescue.** We first thought that none was safe, since `bequest-1` does not say which change carried, and another succession would be a fork.
But the old program logs the new era's fingerprint, once it has five signatures. That is the hash of all that is signed. `vote upgrade --stranded` rebuilds the upgrade's succession from the home alone, and signs only if it has that hash.
So it repeats a signature that five had given. With four more it writes `federation.toml`.

A model that tested this on the real programs found two gaps. A server that starts before it has the file loses its permit, and waits for the word. The command and the changelog now say so: writing a permit would be a new way to sign.
And the command refused a home in which the old program had run again, and made an empty log. That check guarded nothing, and is gone.

A model that did not write the design reviewed it first. If another change had carried, a liar could hand out the upgrade's fingerprint, and three honest operators who took it would help to sign a second succession.
So the command never prints that fingerprint, and says to take it from one's own log. The home has no other trace of the change. There is no rescue if those lines are lost, or if the change was not the upgrade's.

**Cost.** A server that can write neither file waits, or exits, with its old keys still on disk.

**Tests.** `TestTheFenceIsUpBeforeTheVoteAndOnlyWithIt` and `TestTheSuccessionIsOnDiskBeforeTheLogIsErased`. `TestAStrandedUpgradeIsRescued` strands the real 77fa7de7.
