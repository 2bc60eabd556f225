# Servers with half of their CPU published nothing

## How it showed

There were 4,000 clients and a period of 10 s. With 0.6 times their steady CPU, the servers aborted every round. That was the known issue `short-of-cpu`.

## Cause

The rounds' own work was not the trouble. It had a tenth of the CPU, and the consensus 4.5%.

- Receipts came after a client's first turn, so every client dialled six more servers in every round. A server had 3,000 to 4,700 sockets, where it usually has 690. A handshake costs about ten claims.
- The log's timeouts ran on while a server had no processor. We infer that attempts failed just before they could succeed: silences were 15 to 20 s.
- After 5 s of silence a server turned uploads away, and so could not vouch.

## What we tried

Each line is one run, with 0.55 times the CPU for ten periods and 5% of dropouts. Each adds to the one before. The machine was busy with other work, in the first two so much that the clients were starved too.

| change | rounds due in the squeeze that were published |
| --- | --- |
| A server that hears four peers takes uploads through a silence. Clients keep three connections after a missed deadline | 0 |
| They ask no more servers once three have spoken | 0. Late records, late entries and timeouts each still made them dial |
| One rule for all dials: three connections are enough | 0. Dials fell tenfold, but a close still took 14 s |
| The log's timeouts are counted down in steps of 20 ms | 3. Blocks took 2 to 6 s, nearly all in their first attempt |
| A client asks at its second turn whether its claim was taken, and holds on only if so | 4, but **unsafe** |
| Three slow blocks count like one silence. A round that five decline is dropped at once | 3, all full |
| Beside a slow log, a vote needs five who vouch to the end | 0 or 1 |
| Queues count only up to the deadline. A client makes up its three connections between rounds | 0. Dropped rounds came every period, and left no time for the handshakes |
| A lost round is no longer dropped at once | 4, all full. Its limit came out at 0.10 cores, and the others' at 0.07 to 0.085 |
| The same, in `starved` beside other drills, at 0.08 cores | 1 |
| Clients hold four connections, in `starved` | 3, all full |

The unsafe run published two rounds while handshakes queued for many seconds, since no single silence was an outage. One lacked a client. Two censors could have kept out all whose entries they were.
So a server whose log is slow, and whose callers queue, does not vouch to the end. And beside a slow log, a vote needs five who do.

The first two rounds of a squeeze always abort, while the crowd connects. Runs differ much, since the limit is set from a busy machine. So `short-of-cpu` keeps its mark, on a test that now asks for half of the rounds.

We did not measure the changes one by one, nor the yield after each 16 accepted connections. Putting off GiveUp while the audit advances is for large crowds, and had no part in these runs.

Not built:

- **Longer rounds after aborts.** Terms are fixed two rounds ahead. Rounds of three periods would go on for six after the trouble, and give only a third of the rounds during it. The record would change too.
- **Longer turns, chosen by the client.** It would then reach no third server.
- **Fewer turns for spare handshakes.** A censor's victim makes just those.
- **Sending after the deadline, while the close waits for the queue.** That would save the first two rounds. A client would have to deliver two submissions at once.
- **Any request as a sign of life.** We tried WantKeys. A server that ignores uploads answers that, and the client then did not ask the rest.
- **The second and third turn at once.** A test demands a turn's time for each.

## Results

With 1.5 times the CPU, the first round that was due after a squeeze was full, and out 1.3 to 2.3 periods after its end.
In *starve-restart* the third round after the restart had all 4,000 clients. It was due 2.4 periods after the restart, and out after 3.2. A server needed 0.9 of those to replay its log.

## Cost

- A client that holds on takes four seats. Three [were not safe](bug-680-held-by-censors.md). If it reads, it may be sent each round three times. Two liars that come first in its order can keep that up for 20 periods, but cannot begin it.
- Such a client asks four servers and not seven, if one has said that it took the claim.
- A server tells of a stalled log up to a period later, if it still hears four peers.
- A flood of handshakes can abort a round whose blocks take over 2.5 s each. Two liars cannot slow them that much.

## The checker

Ten drills had a mark that excused any client that was left out. Now the checker excuses only a client that sent nothing, while its own process was short of CPU.
At first an upload after the deadline counted as sent. One run of `starved` failed with that rule: its swarm stood still from 3 s before a deadline until 1 s after. Of 606 missing clients, 597 sent nothing.
We infer that the other nine sent when the swarm woke. The run did not record when.

## Test

`TestASlowLogCostsNoRoundUnlessClientsWereKeptOut`, `TestTrapASwampedServerDoesNotVouch`, `TestTrapBesideASlowLogFiveMustVouchToTheEnd`, `TestAnAuditThatGoesOnIsNotGivenUp`, `TestAServerTakesUploadsWhileItsLogIsOnlySlow`,
`TestATimeoutLeavesOutTheTimeWithoutAProcessor`, `TestAClientHoldsOnToFourSlowServers`, `TestTrapHoldingOnLosesNoRoundToCensors`, and the drills `starved`, `starve`, `starve-restart` and `deadlock`.
The first of them also shows that [the long silence](bug-105-short-silence.md) aborts no round now, with factored tables.

## An abort that the guard caused

`floods` has a period of 5 s. It passed once with the guard, and then failed at 6e76811f. As the flood began, three blocks took over 7 s, mostly in the round before.
One honest server did not vouch, and beside two liars the round aborted. The measure now looks back one period at most, which changes nothing from 10 s up.
So at a real period the same flood can still abort a round, if it leaves the servers that short of CPU. The guard stays there, because a thin round is worse.

## A later attempt, which was not kept

A swamped server now [repeats the first steps of the close](bug-894-thin-after-restart.md). So we tried to relax the guard: beside a slow log it repeats first, and declines only if callers still queue after that.
The workload was `starved` cut down to one squeeze, at 0.55 times the CPU for ten periods. Each played once, on seven shared cores, and the two runs overlapped for a minute.

| rounds from the squeeze's start to period 13 | aborted | published, none of them thin |
| --- | --- | --- |
| as it is | 4 | 4, of which one at the start |
| with the attempt | 3 | 4, likewise |

That is no gain that one run can show, and it weakens a guard against thin rounds. The first rounds still abort. `short-of-cpu` stays open.

Each run failed its checker for two posts in rounds after the last that its readers saw. We infer that this is because we cut the drain from ten periods to three.
Two earlier runs, on three cores each, showed nothing about the attempt: their clients' process stood still for up to 37 s, and the crowd fell before any squeeze.
