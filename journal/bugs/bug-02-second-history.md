# Servers with empty or old disks signed a second bulletin

Mended. The cases that this left open are closed by [bug 300](bug-300-start-by-timer.md), as far as any rule can.

## How it showed

The review of b1f8cdc found it.

A post was saved and published, and all seven stopped. Five came back empty, or three came back old beside two that had been away.
They co-signed that round again, without the post. Nobody lied.

## Cause

A starting server took any four reports for the state of the log. It could not tell an empty disk from a founding, or an old disk from a restart.

## Fix

[The protocol](../../docs/protocol/recovery.md#coming-back) has the rules. They use five kinds of evidence.

- **A permit.** Only a new key, or a sound server that leaves an era, may begin a log. The permit is in `data/`, so the guide's backup lacks it and a wipe takes it.
- **A mark.** The file `progress`, beside `data/`, has the last saved height. A server does not sign more than a block below it.
- **Three sound peers.** A server that knows of a loss needs them, or else reports from all six.
- **Time.** Servers that have all just started wait four periods for the missing ones.
- **Co-signed rounds.** Peers and clients show their newest. A later one holds a server back, and a contradicting one stops it for good. Only five signatures count, so two liars can do neither.

A folder from before this change has a log and no mark. It counts as sound, and gets its mark at the first start. A read-only home gets a warning, and has no mark.

## A hole in the first fix

A server that fetched a block beyond the tip that it had noted skipped every rule. Five homes from backups heard each other first, and noted a tip of 0.
Then came one server that had been away. The five fetched its old log, took that for progress, and forked. `TestALateServerWithAnOldLogReleasesNoEmptyDisks` showed it.
Now a lost server raises its note, and stays lost, until it can tell where the log ends.

The note also left out the server's own height. So a server with no mark, one block ahead of its peers, signed at once. `TestOnesOwnBlockIsNoSignThatOthersDecide` covers that.

## What stays open

Take two stories. In the first, servers 1 and 2 die for good, and the other five lose power. In the second, 1 to 5 go on and publish a round. Then all stop, and the whole machines of 3, 4 and 5 go back to that earlier moment.
Servers 3 to 7 hold the same bytes in both. If 1 and 2 are down and no client connects, they also receive the same messages. They must start in the first story, so they start in the second. No rule can prevent that.

One such machine is enough, if the other two were restored from the guide's backup. They know that they are lost, but take it and the two that were away for three sound servers.
`TestOneRolledBackMachineReleasesNoRestoredServer` shows that in the rule for starting. It was not played with real servers.
Old data beside a read-only home is the same case. So are five homes restored from backups, beside two servers that were away: all seven are heard, and the best log is an old one.
A copy of a whole home from before its first start has the permit. Five such copies look like a founding with two servers missing. The backup in the guide has no permit.
A second history that was far ahead could replace a true ledger by snapshot. That is [bug 54](bug-54-snapshot-of-a-fork.md).
A client holds its newest round only in memory, so one that has restarted shows nothing.

## Cost

- Each block costs one more synced write, and takes effect only after it is saved. This was not measured.
- A start with one or two servers missing takes four periods more, which is two minutes by default. That includes a founding.
  One silent liar can cause that wait after a power cut. In one run at a period of 10 s the next round took 45.5 s, where two periods are promised. It is marked `late-after-power-cut`.
  A shorter wait would keep the promise, and give the servers with the true log less time to come back. See [bug 55](bug-55-late-after-power-cut.md).
- If no server has the marked blocks, the log stays down. After a proof of two histories, the only way on is a new federation.
- A report has a third state, and there is a new message, Head. Each pair of servers exchanges two a period. A client sends 545 bytes to a server that is behind it.

## Test

`TestFiveEmptyServersStartNoSecondHistory` and `TestOldDisksDoNotBeginASecondBulletin` first showed it. The rest are in `internal/order/start_test.go`, `internal/server/history_test.go` and `internal/server/heads_test.go`.
`TestThreeWholeMachinesRolledBackBeginNoSecondBulletin` shows the open case, and is marked `machines-rolled-back`.
