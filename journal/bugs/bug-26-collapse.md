# Servers that were short of CPU collapsed

Found by the review of b1f8cdc, and [seen before](../factored-tables.md#overload).

## How it showed

There were 4,000 clients and a period of 10 s. Each server could use 1.5 times the CPU of a steady round. All seven were killed for one second.
At 8be2210 no server was serving for the next 59 s. Two rounds then aborted, and none was published in the 105 s until the run was stopped.
A squeeze, a pause or a change of keys did the same.

## Cause

Handshakes ranked equal with the log, and thousands could be ready to run at once. Clients answered the slow log with more handshakes:

- A late receipt made a client dial two more servers. A late record did so again in each period.
- Told "stalled", or left waiting, it dialled all seven.
- It gave up dials and connections that were only slow, and the server still did the handshake.
- A client that had missed a round had to ask three servers about [copies of its folder](bug-06-old-folder.md). After a stall that was everyone. Those who could not ask in time missed the next round, and had to ask again.

A server also voted to close a round while thousands of forwards waited in its peers' sockets.

## Fix

See [Overload](../../docs/protocol/round.md#overload) and [Choosing an entry](../../docs/implementation/client-timing.md#choosing-an-entry).

**Handshakes come last.** One has a turn after all other ready work, and a caller who has hung up is skipped. Checking a forward also gives way to the log.
A client says in its hello if it has another connection. So clients without one do not wait behind a crowd of second tries.

**The close waits for accepted work,** for up to a period, and the round then aborts. The evidence is that three peers have not acknowledged this server's forwards. No liar's word counts.

**A server does not vouch while its clients are still coming back.** That holds only for three periods after its own trouble.

**Clients add less work.** They queue at three servers at most, stop looking in a general stall, keep their backups, and hang up on a dial that they no longer need.
A missed round that aborted is no reason to ask about copies, and a client that must ask keeps its entry.

The setting `slow_log` is gone. An old file that has it still loads.

These were considered, and not built:

- Decline to vouch whenever handshakes queue. Any stranger could then abort rounds. Counting only members' handshakes would leave that to members.
- Give a slow entry longer turns in later rounds. A censor could teach a client to wait for it.
- Keep second connections from round to round. At 50,000 clients that takes more seats than a server has.

## Results

The times are periods of 10 s, from the end of the trouble to the deadline of the next round that was published. That round was out 0.4 to 1.7 periods later.
Each line is from one to four runs. One round that was published under a limit lacked clients: see the end.

| trouble | aborted | periods |
| --- | --- | --- |
| all seven killed for 1 s | 2 | 3.4 |
| all seven paused for 10 s | 2 | 1.7 |
| half the CPU for 20 s | 1 to 3 | 1 or 2 |
| 0.55 times for 100 s | 7 to 10 | 2 |
| a change of keys | 0 to 2 | 0 to 2 |

The restart takes more than the three periods that we aimed for. A server spends 1.1 s of CPU, or 6 s at that limit, on replaying 4,000 enrolments. The two open rounds then abort, and new terms must be a whole period away.
We tried aborting those rounds one block sooner. One run of three then took 2.4 periods. Another published a round with 3,460 clients, because a client hung up on its entry to ask about copies. We mended that, and took the shortcut out.

`smoke` passed ten times in ten on two cores, with each kind of table.

## Cost

- A round can close up to a period late. At 1.5 times, the round with new keys does so, or aborts.
- A spare hello is 20 bytes longer. It tells the server and the network that the client has another connection. That depends on no post.
- A flood of handshakes can make a restart or a stall cost three more rounds. With two liars, one server's restart is enough for that.
- Members who could keep every server a whole period behind would abort the round. Before, they would have thinned it.
- A client whose first three choices have all just gone silent reaches the fourth after four long timeouts, not three short ones.

On an idle machine, three runs of *smoke* at 8be2210 and three at 1afa0d4 took 0.28 s from close to cosignature. The later ones used 3% more CPU in all. They have other fixes too.

## What is left

A client that is short of CPU itself looks absent. That is the known issue `slow-clients`. With half of their CPU the drill's clients made three or four rounds abort as too few, and the next was full.
A milder shortage leaves those clients out of a published round. No server can tell them from clients that have left, and waiting does not help, since a client sends nothing after the deadline.

The drill's clients share one process, so a busy machine does that to them when keys change. *Quiet* on four cores published rounds with 1,832 and 1,610 of 2,000. Those clients had not uploaded, and their process ran up to 0.9 s late.
*Surge* on ten cores aborted both rounds with new keys as too few, and the next was full each time. CI books five and sixteen cores for them. Seven large drills keep a mark.

The last run of *starve-restart*, on five cores, published the round with new keys with 3,838 of 4,000. The missing clients had not uploaded by the deadline. Their process ran up to 2.3 s late, and seems to have run out of files.
So the three drills of overload have the mark too. `no_thin_round` stays in force in them.

Coming back takes too long. That is the known issue `slow-recovery`. The first run of *starve-restart* in CI had no round for 32 s, where the checker allows 30. Its first full round was out 51 s after the restart.
That round closed 9 s late, and its audit then shared the processor with the next round's forwards. Making those wait [did not help](#later-attempts).
The three drills have that mark on `keeps_coming` and `two_periods`, though only the first has failed. They still fail if seven calm periods bring no published round.

Handshakes on the peer port and the web port have their old limits, and take no turns.

## Later attempts

We traced each client's dials, offers, replies, uploads and receipts, and each server's replies. The machine was busy with other work. Each figure is from one run.
A first tracer had one lock for all clients, and held them up for seconds. *Starve-restart* failed with it on five cores, and its figures are not used.

**The clients' own process leaves them out, and late replies hardly do.** *Quiet* on four cores had a round with 1,977 clients, and published the next with 1,582. That was still in its warm-up.
Of the 418 that were missing, 306 had been told *send* by a server before the deadline, and did not upload. Another 50 made no offer. Only three were first told *send* after the deadline.
Overloaded servers did reply late to up to 575 clients, but those rounds aborted as stalled. After the warm-up, late replies kept nobody out of a published round of *starved* or *starve-restart* in four traced runs.

The process does run out of files. Under overload each of 4,000 clients dials all seven servers, and up to 8,900 dials in a round failed for that reason. Those rounds were full, or aborted.

**Uploading on a late *send* did not help.** The client kept its submission for a long timeout after the deadline. In `starved` the three rounds with squeezed clients still had only 148, 231 and 18.
We then let the close wait too, for up to a sixth of a period, while a client that had been told *send* was not admitted. *Quiet* on four cores never published a round with that. It published five without it, and then collapsed too.
In each round with it, hundreds of clients made no offer, or still did not upload in time. We did not try it on a milder shortage.
With that wait, one member could delay every close, by offering and not uploading. Neither change was kept, and the marks stay.

A crowd that shares too few cores does not come back by itself. Its clients time out their own links, and spend their time on handshakes. We saw that in *quiet* on three and four cores, and not on eight.

**Letting the next round's forwards wait for the audit did not help.** These are from *starve-restart* on eight cores.

| while a round that was behind is audited, the next round's forwards | from the restart until a newly filled round is out | that round, from its close |
| --- | --- | --- |
| are checked as usual | 46 s | 7.2 s |
| are checked one at a time | 43 s | 7.0 s |
| wait | 48 s | 6.7 s |

The time goes elsewhere. A server needs about 15 s at its limit before it serves, and 6 s more to abort the open rounds. The next deadline is over a period later. Neither change was kept.

**`starved` can fail `no_thin_round`, but we did not see it come close.** Its clients are squeezed for three rounds. A round counts towards the three aborts for a fallen crowd only if it has the minimum crowd of 400.
In two runs, none and one of the three did. The fourth round had everyone in one run, and lacked 7% in the other.
The drill fails only if all three have 400, and the fourth then has 400 and lacks a quarter. We found no fix for that, because a crowd that stays small must get its round.

## Test

CI plays the drills `starved`, `starve` and `starve-restart`. Servers have two threads in the first, and one in the others. The checker counts a squeeze as an outage. So it does a change of keys, if the servers have a limit. Neither excuses a thin round.

The servers' rules have `TestOtherWorkGoesBetweenHandshakes`, `TestNeitherRankWaitsBehindTheOther`, `TestACallerWhoHasHungUpGetsNoTurn`, `TestTheCloseWaitsForABacklog` and `TestAQueueOfHandshakesCountsOnlySoonAfterTrouble`.
The client's are in `client/overload_test.go` and `internal/client/session/overload_test.go`.

Two older tests changed. `TestTrapAStallDoesNotHerdClientsToLiars` now makes a liar the second choice, since a client no longer searches all seven. `TestAMemberPaysForItsHandshakes` allows each handshake its turn.
