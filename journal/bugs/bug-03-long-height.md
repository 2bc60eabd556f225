# A restart in a long height deleted a server's votes

## How it showed

The review of b1f8cdc found it.

A liar sent 1 GiB of junk while no block was decided. The server then took 5 GiB of memory to start. Seven seconds later its write-ahead log was gone, votes and all.
Also, a message that made the engine panic was replayed at every start, and ended the process each time.

## Cause

CometBFT writes every message to that log before it checks it, and deletes the oldest files once the folder holds 1 GiB. We moved those files away, but joined
them again at a start, in memory. The log was our only record of what we had signed.

## Fix

CometBFT's log is switched off, and the server keeps its own (`internal/order/wal.go`). That records results, not inputs: our votes, the locked block, and the peers' votes
that the engine had counted at earlier steps. Nothing is replayed, so a panic is not repeated. [The protocol](../../docs/implementation/log.md#the-logs-files) has the rules, and
the reason why five servers that restart together can go on.

We did not choose to filter junk at the links. The replay would have stayed, and each filter could have made it differ.

The file has the same name and the same kinds of record. So an older program's votes and lock are taken over, one record at a time, and its junk is dropped.
At first the last of a liar's votes at a step was taken, even one that the engine had ignored. That could lose the majority behind a lock, which the
others need in order to drop older locks. Now a vote for the block that the server precommitted stays (`TestAnOlderProgramsIgnoredVotesDoNotHideAMajority`).

This also ends two faults of CometBFT's files. Each engine left two goroutines behind, and an error in listing the engine's folder ended the process.
A bad sector in the file is now named as damage, and the file is replaced. Before, the server stayed `disk-failing`.

## Cost

- CometBFT has no setter for its log, so one line writes to a private field with `unsafe`. A new version that changes the field fails every test that starts an engine.
- The file still grows by about 3 KB for each attempt at one height. Liars cannot hurry most attempts, which get ever longer. By calculation a stall of a year leaves 100 MB.
  A lagging server needs those votes, and the running engine holds them too.
- A restart forgets a proposed block on which the server has not locked. That can cost an attempt, or more until a server that is locked proposes.
- An older program cannot find its lock in the new file. Do not go back to one while a block is undecided.
- The limit of 4 MiB for each attempt on a peer's votes and parts is gone, since it only guarded the disk. The limit of 4 MiB a second stays.
- A signature takes one sync, where it took two. Speed was not measured.
- CometBFT's files made the process ignore SIGHUP. `lanternwall serve` now does that itself.

## Test

`TestALongHeightKeepsItsVotesAcrossARestart` is the case that showed it. It now also bounds the folder at 1 MiB, and the start's memory at 32 MiB.
The tests in `internal/order/wal_test.go` cover an older program's files, a panic, a lock on a new full block in every attempt, a failed write and a bad sector.
`TestAStoppedEngineLeavesNoGoroutine` shows the leak. No test makes the listing of the folder fail, since a running engine no longer lists it.
