# When the links are full

Everything had passed on one machine, with 10,000 clients. The first run with 50,000, on seven 8-core servers with a real 150 ms between
them, admitted 30,625 clients, then 3,922, then nobody, and stayed there. No promise of safety was broken. The bulletin was simply dead,
with every server up and busy.

## What happened

A server sends its peers 4.2 GB a round, in the 15 s in which clients send: 2.2 Gbit/s. We measured the network with a bare TCP program,
all seven sending to all:

| network | streams to each peer | out of each server | a one-byte ping beside it, mean / worst |
| --- | --- | --- | --- |
| 150 ms | 8, BBR | 206–224 MB/s | 320–380 ms / 5.3 s |
| 150 ms | 8, CUBIC | 195–208 MB/s | 190–210 ms / 3.4 s |
| 150 ms | 4, BBR, paced to 240 MB/s in all | 217–220 MB/s | 180–205 ms / 1.3 s |
| no delay | 8, BBR | 444–757 MB/s | 80–185 ms / 4.7 s |

So that network carried 1.75 Gbit/s, and lost 18% of the packets of those who asked for more. That alone should have cost a few seconds:
the round has 27 to spend, and 19 would do. The collapse was ours, in three steps that each fed the next.

1. The log shares the link, lost its packets too, and slowed. So receipts were late for everyone.
2. Every client then did what is right against a hostile entry, and uploaded to a second server and a third. The design guards against
   this ("only if that server's log is advancing"), but a log that limps is advancing.
3. Votes to close are small and urgent, and overtook the holdings. The round closed empty, and the next began with the queues full.

## First attempt (71999a4)

- A client says whether another server has had its body. An entry whose forwards are waiting declines such a second copy.
- Forwards of submissions that missed the close are dropped, and repair waits while forwards are merely late.
- An operator can pace fragments to the uplink (`uplink_mbit`), so that nothing is lost in the first place.

With the pace set to 1,600 Mbit/s every round published with its whole crowd. We took the problem for solved, having tested the three
changes only together.

**That was wrong.** Twenty minutes later another set of machines, on a bad day and with no pace set, went 8,820, 0, 0. Each server took in
10 GB a round. The entry measured its backlog in its own queue, but eight streams with 4 MB of buffer at each hop hid two seconds of traffic
below that; and once first copies had drained, it took second ones while the log was still far behind.

## Second attempt (bcb67a0)

- A stream waits for its peer to confirm each batch, so what is not moving stays in the queue, where it can be seen. That takes 16
  streams for 8.
- A server is *behind* if its forwards wait, or if its holdings do. Both are measured at the quorum, so two slow or hostile peers cannot
  make it so. We rejected a measure that looked better, the share of its own clients still without a receipt: hostile clients set that.
- A server that is behind puts off its vote to close, by a sixth of a period at most.

The same thin network, `benchmarks/first.json`, one run each:

| | first version | first attempt, paced | second attempt, no pace |
| --- | --- | --- | --- |
| rounds with their crowd | none | all 9 | all 9 |
| submissions that missed their round | nearly all | 0 | 2 |
| close to co-signed, slowest | 22.6 s | 2.6 s | 2.7 s |
| last byte to receipts, all well, p50 / p99 | | 2.8 / 8.7 s | 8.1 / 12.5 s |

The paced run had two rounds of a larger table, which make up its p99; at capacity it was 4.1 to 5.4 s. So pacing is still worth setting
where a link is known to be thin, and the system no longer depends on it. 75,000 clients on a network that carries about 60,000
degrade the same way: late receipts, and whole rounds.

## A server that comes back

The first runs also showed a restarted server repairing 45,000 fragments, at three times their size, from peers that were busy already.
Receipts' p99 was 14 s in that round, and there were 63,764 uploads for 44,586 clients. But a server needs a bucket's *sum*, and sums of
fragments lie on quadratics as fragments do. If five peers agree, six sums of 94 KB replace up to 768 fragments (e3ae336). Two liars can
deny it the five, so single repair stays. Over the faulty rounds of `full` the p99 is now under 4 s, and almost nobody uploads twice.

## What we did not build

- **Congestion control of our own**, a window steered by delay. It would set the pace by itself. A stream that restarts slowly after a
  quiet half minute looks like congestion to it, and we had one network to tune it on.
- **Slowing the forwards whenever blocks are slow.** Two hostile proposers can make blocks slow.
- **A wider window for clients.** Sending until 0.8 of the period would cut the peak by a third, but a censored client could then not reach
  a third server in time.

## Third attempt: a link that cannot carry the round at all

The second attempt was tested on a link with a little to spare. Then we ran `full` with its clients on 200 machines, and it admitted 4,857 and 4,205 clients. A
bare TCP program showed why: the tunnels between these machines slow down with their number. Among 208 a server took in 170 to 210 MB/s. The very same
servers took 300 to 720 MB/s a minute later, with the clients' machines gone. A round is 6.1 GB, so it needed more than the whole period.

That should have cost a fifth of the crowd, not nine tenths. We capped each server at 1.6 Gbit/s on 33 machines, which collapsed in the same way, and tried:

| 50,000 clients, one run each | participants in rounds 2, 3, 4 (and 5) | published |
| --- | --- | --- |
| as it was (29b6edc) | 18,868; 15,552; 0; 0 | none |
| fewer handshakes (46dd856) | 23,389; 7,731; 8,647; 16,442 | none |
| and forwards stop after 2.5 s without a block | 32,742; 24,385; 26,036 | 2 of 3 |
| instead, their pace is cut after 1.5 s | 31,024; 32,507; 34,955 | all |
| the same after 2.5 s | 31,263; 27,319; 37,004; 38,143 | all |
| both, after 2.5 s | 36,949; 38,354; 39,208; 39,773 | all |
| the same, as committed (2eb01c6) | 33,480; 35,639; 40,446 | all |
| both, after 5 s (c4bfe2e), on other machines | 39,853; 29,181 | both, and then we stopped it |

The link could carry about 43,000. When the cap was lifted, the very next round had its whole crowd and took 1.9 s. The variants between were 2eb01c6 with one half switched off.

**Our first guess was the handshakes, and it was at best half right.** Servers were using four cores and taking in almost nothing. A client whose offer was declined
went round all seven every few seconds, 30 to 42 handshakes a round in the simulated world; it now stops at four busy servers, and makes 5 or 6. Servers also spread out
the news of a stall. That took a third off the connections on the capped link, and did not save one round.

**The log was starving.** It had made 66 blocks in three minutes, on links that were full of fragments the whole time. Everything was delivered, and
nobody was admitted. So we built what we had rejected above: forwards yield when blocks stop.

**And the reason for rejecting it was right.** With the threshold at 2.5 s, `wide` *failed* on a poor set of machines: with one server wiped and a liar away, the five
that were left sent a third of their usual rate, and the next round aborted with 24,906 participants. Two absent proposers under load can make gaps of that length.
We did not record the gaps, so that cause is inferred. In the same rounds the quick peers were a liar and a server without its sealing key, so thousands of forwards to two
slow, needed servers were dropped, and came back as repairs. Now (c4bfe2e) forwards yield only in a stall, when the server takes no uploads anyway, and an
entry keeps a whole round's forwards for a slow peer. That lets a paused peer cost 2.3 GB, where it cost 0.6.

**We do not know that this cured it.** `wide` then passed, but on good machines. A run with three links capped like the poor ones was stopped before the period that had failed.

A review of the first version also found that two liars could turn one second of backlog into a missed round, by cutting an upload just then, so that four
servers were busy (5 of 20 schedules); and that they could take most of a cut pace with requests for repair. Both are closed (7a43b5f).

[A later look](late-or-missing.md) found a worse fault underneath, which these runs had hidden.

Still not built: a limit on *uploads*. While clients were sending, they alone filled the capped link.
