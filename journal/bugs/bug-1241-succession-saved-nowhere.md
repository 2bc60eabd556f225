# A log was erased before its succession was saved

A model that wrote none of the code found it on the real programs. Each `federation.toml` was a mount of its own, which cannot be replaced. An upgrade from 77fa7de7 then left no server with a log or the succession.

**Cause.** A failure to write that file is only a warning, because `data/era.toml` follows. But the log is erased first, and the upgrade's fence blocks just that write.
Today's program had the same order, so a crash or a failing disk at that point did the same to one server.

**Fix.** `vote upgrade` first replaces `federation.toml` by itself, and neither fences nor votes if it cannot. One server that has the succession is enough, and five vote.
A server that cannot write that file now writes `data/next-era.toml` before it erases anything.

**What is left.** The command cannot see a mount that only the server has, so the changelog says to run it where the server runs.
No fence avoids this. Whatever lets the old program write `era.toml` lets it go on, and it removes the one fence that comes before the erasure.

A federation that is stranded already has no rescue. Five servers could sign the succession again from `bequest-1`, but that file does not say which change carried.
If any server had kept the first succession, a different one would be a fork. It would need the word of all seven, and was not built.

**Cost.** A server that can write neither file waits, or exits, with its old keys still on disk.

**Tests.** `TestTheFenceIsUpBeforeTheVoteAndOnlyWithIt` and `TestTheSuccessionIsOnDiskBeforeTheLogIsErased`.
