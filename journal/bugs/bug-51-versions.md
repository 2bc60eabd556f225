# Programs with different rules would have disagreed in silence

## How it showed

A developer of the first fixes found it.

By reading. Several fixes change the ledger's rules and the messages, but every link still had the name `lanternwall/1`. An old server would have joined a new one's log, and come to another ledger.
A different name alone would have looked like a broken network.

## Cause

Nothing had changed the name yet, and every failed handshake was reported as "cannot be reached".

## Fix

Every link's protocol became `lanternwall/2`, and after later fixes `lanternwall/3` and `lanternwall/4`: clients, peers, the log and the ceremony. `lanternwall version` shows it. Signed domains, federation IDs and files do not depend on it.

Both sides also offer the old name, last. If that is all they share, they finish the handshake and hang up. So the dialler has proof of who runs another version. A TLS alert could be forged by anyone on the path.
Later versions can do the same.

- A server logs a warning, and `status` marks that peer with `another version`.
- A client says so when three servers do, and it has no usable entry. Two liars are too few. The client keeps trying, and goes on by itself when the servers match.
- `join` and a newsroom's commands say so when three servers do, and the others are too few to answer. The ceremony says so of its opener.

## Cost

All seven servers must upgrade together, and every client must follow. An old program cannot be taught a new sentence: it says only that it cannot reach the others.

## Test

`TestAnotherVersionIsRefused`, `TestOnlyTheServerItselfCanSayThatItRunsAnotherVersion`, `TestStatusNamesAPeerThatRunsAnotherVersion`, `TestAClientSaysThatTheServersRunAnotherVersionAndKeepsTrying`,
`TestJoinSaysThatTheServersRunAnotherVersion` and `TestAnOpenerThatRunsAnotherVersion`. The drill `upgrade` plays two builds of one protocol, so it is unchanged.

By hand, a federation and a client were made with the program of b1f8cdc. The new client and `join` named the version, and a new server marked all six peers.
All seven were then restarted with the new program. The fingerprint, the members and the rounds were kept, and a post that the old client had queued was published once.

## The upgrade, run for real

Seven processes of b1f8cdc and four or five clients were stopped, and started again with the new program on the same folders. The period was 4 s, and both kinds of table were used. These were runs by hand, once each.

- They were stopped by SIGTERM, and by SIGKILL while a round was open, closed and decided. Every post came out once, whether it had been saved or was waiting. No server reported a loss or a fork, and no client a copy.
- Two servers were upgraded early and fell 200 blocks behind, and a third was wiped. All caught up.
- A server had been replaced, or was being replaced. A mirror and a locked client that used a WebSocket came along too.

One run did not come back. The old servers were killed 0.3 s into a new era, before they had written its log. The old program leaves no [permit](bug-02-second-history.md), so those folders look as if they had lost their log.
The servers rightly began nothing. With `data/may-begin` in each home they went on, and lost nothing. So do not upgrade during a change of servers or rules. The new program came back from the same kill in four runs of four.

While only two servers are new, a new `join` keeps trying. It names the version only when its 90 s are over. That is by reading: the run was ended after 25 s.
