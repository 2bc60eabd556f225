# Servers wait for their operators after a plain restart (open)

Open, and marked `wait-after-restart`. **Found by** a model that checked the promises.

**Cause.** Servers that have all just started may all have old disks, so they [wait for the missing ones](bug-300-start-by-timer.md). After a power cut that has [no fix](bug-55-late-after-power-cut.md). The rule cannot tell a plain restart from one.

**What was tried,** on paper only.

| evidence that no disk can bring back | why not |
| --- | --- |
| A copy of the mark in memory, with the boot ID | [Its review](../late-close.md#the-plain-restart-holds-only-if-the-key-ran-nowhere-else) found a fork with no rollback. A server that was moved leaves a matching copy on its old machine |
| That copy, expiring after a minute | The log can go on elsewhere within a minute. It only narrows the risk |
| A descriptor that systemd keeps for the unit | It is the same copy, held elsewhere |
| Peers that remember this server's last step | When five restart, those are two, and both may lie |

Each shows that this machine has forgotten nothing. None shows that the key has not signed on another. A wait costs time, and a fork ends the federation, so the wait stays.

**Test.** `TestFiveServersGoOnAfterAPlainRestart`.
