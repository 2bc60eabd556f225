# When the links are full

**With whole tables the network gives way first.** A round of 50,000 clients brings each server about 6 GB. The first run at that size collapsed, and so did several later ones.
Servers now decline second uploads while they are behind, borrow sums, finish the older round first, and send no peer what it already holds.
[The protocol](../docs/whole-tables.md#a-full-link) has the rules. Servers have since come to [pull their fragments](pulled-fragments.md).

With 10,000 clients and three slow links, they took the slowest round from 32 s to 1.5 s. On good links `full`, with 50,000 clients, had every round out within 2 s of its close. 75,000 is the largest crowd that was carried.

**The rules ease the problem, and do not cure it.** With two liars and links thinner than the guide asks, 87 to 726 submissions still miss a round. Censors can also cost a client on a thin uplink its round.
The cure was [factored tables](factored-tables.md), which send a twenty-fourth of the bytes. Everything here is about whole tables, and is told in the order in which it happened.

- [The first collapse](#the-first-collapse)
- [Third attempt: a link that cannot carry the round at all](#third-attempt-a-link-that-cannot-carry-the-round-at-all)
- [One slow server](#one-slow-server)
- [Three slow links: late, or missing?](#three-slow-links-late-or-missing)
- [What reviews made of these rules](#what-reviews-made-of-these-rules)
- [What a round costs a server](#what-a-round-costs-a-server)
- [The first runs at full size](#the-first-runs-at-full-size)

## The first collapse

Everything had passed on one machine, with 10,000 clients. The first run with 50,000, on seven 8-core servers with a real 150 ms between
them, admitted 30,625 clients, then 3,922, then nobody, and stayed there. No promise of safety was broken. The bulletin was simply dead,
with every server up and busy.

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

### First attempt: decline second copies (71999a4)

- A client says whether another server has had its body. An entry whose forwards are waiting declines such a second copy.
- Forwards of submissions that missed the close are dropped, and repair waits while forwards are merely late.
- An operator can pace fragments to the uplink (`uplink_mbit`), so that nothing is lost in the first place.

With the pace set to 1,600 Mbit/s every round published with its whole crowd. We took the problem for solved, having tested the three
changes only together.

**That was wrong.** Twenty minutes later another set of machines, on a bad day and with no pace set, went 8,820, 0, 0. Each server took in
10 GB a round. The entry measured its backlog in its own queue, but eight streams with 4 MB of buffer at each hop hid two seconds of traffic
below that; and once first copies had drained, it took second ones while the log was still far behind.

### Second attempt: make the backlog visible (bcb67a0)

- A stream waits for its peer to confirm each batch, so what is not moving stays in the queue, where it can be seen. That takes 16
  streams for 8.
- A server is *behind* if its forwards wait, or if its holdings do. Both are measured at the quorum, so two slow or hostile peers cannot
  make it so. We rejected a measure that looked better, the share of its own clients still without a receipt: hostile clients set that.
- A server that is behind puts off its vote to close, by a sixth of a period at most.

The same thin network, the workload `first`, one run each. That is `first` with `prepare --real-rtt`, so that the network itself added the 150 ms.

| | first version (8535a33) | first attempt, paced (71999a4) | second attempt, no pace (19e5fa8) |
| --- | --- | --- | --- |
| rounds with their crowd | none | all 9 | all 9 |
| submissions that missed their round | nearly all | 0 | 2 |
| close to co-signed, slowest | 22.6 s | 2.6 s | 2.7 s |
| last byte to receipts, all well, p50 / p99 | | 2.8 / 8.7 s | 8.1 / 12.5 s |

The paced run had two rounds of a larger table, which make up its p99; at capacity it was 4.1 to 5.4 s. So pacing is still worth setting
where a link is known to be thin, and the system no longer depends on it. 75,000 clients on a network that carries about 60,000
degrade the same way: late receipts, and whole rounds.

### A server that comes back

The first runs also showed a restarted server repairing 45,000 fragments, at three times their size, from peers that were busy already.
Receipts' p99 was 14 s in that round, and there were 63,764 uploads for 44,586 clients. But a server needs a bucket's *sum*, and sums of
fragments lie on quadratics as fragments do. If five peers agree, six sums of 94 KB replace up to 768 fragments (e3ae336). Two liars can
deny it the five, so single repair stays. Over the faulty rounds of `full` the p99 is now under 4 s, and almost nobody uploads twice.

### What we did not build

- **Congestion control of our own**, a window steered by delay. It would set the pace by itself. A stream that restarts slowly after a
  quiet half minute looks like congestion to it, and we had one network to tune it on.
- **Slowing the forwards whenever blocks are slow.** Two hostile proposers can make blocks slow. The third attempt built it after all.
- **A wider window for clients.** Sending until 0.8 of the period would cut the peak by a third, but a censored client could then not reach
  a third server in time.

## Third attempt: a link that cannot carry the round at all

The second attempt was tested on a link with a little to spare. Then we ran `full` at 29b6edc with its clients on 200 one-core machines, of which one never started.
It did not get through its warm-up: two rounds aborted with 4,857 and 4,205 participants, and we stopped it. A
bare TCP program showed why: the tunnels between these machines slow down with their number. Among 208, it got 170 to 210 MB/s into six of the servers, and a round needs 205 MB/s on average. The very same
servers took 300 to 720 MB/s a minute later, with the clients' machines gone. A round is 6.1 GB, so it needed more than the whole period, and that network cannot pass `full`.
This was our only try with 200 machines. The most over which a passing run of these tables had spread 50,000 clients was 50.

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

So where no round had been published, rounds now had 29,000 to 40,000. The link could carry about 43,000. When the cap was lifted, the very next round had its whole crowd and took 1.9 s. The variants between were 2eb01c6 with one half switched off.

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

[A later look](#three-slow-links-late-or-missing) found a worse fault underneath, which these runs had hidden.

Still not built: a limit on *uploads*. While clients were sending, they alone filled the capped link.

## One slow server

`wide` took under 3 s a round twice, and then, on another set of machines, 30 s and 24 s, with 20,895 submissions missing a round. We
guessed slower processors. The servers' own samples said otherwise: server 1 took in 330 MB/s all the time, where the others took 450 and then rested.
Its link was full. Nobody missed it while six others were there, and then two went away.

We made that happen on purpose: a server's link capped at 2.3 Gbit/s, 20 malformed tables, and two other servers gone just after the close
([`straggler.json`](../drill/workloads/benchmarks/straggler.json) is the same on one machine). The first try gave 27.7 s.

### Five faults, each of which fed the others

1. **A dead peer looked like the quickest.** An entry judges its queues at the fifth best, so that two liars cannot fill its memory. But the queue
   of a dead peer is empty, and nothing had lately *left* a paused one's late. So with two gone, the slow server that everyone needed counted
   as dispensable: its forwards were dropped, and second uploads were welcomed.
2. **Borrowing was tried once, for a second.** On a full link that fails, and the server fell back on repair, which is a hundred times the bytes.
3. **Slowness made it ask more peers,** though the slowness was its own.
4. **Each peer sent a batch in another order,** that of a Go map. So almost no submission was whole before the very end.
5. **A batch was thrown away after 5 s.** With 4, that was all of it.

Now unreachable peers are left out of the count, and waiting is measured from the head of the queue. A server turns to borrowing whenever that becomes
possible. A peer is slow only against the first to finish, and a batch lives while it makes progress.

| one run each, on the same machines | before (4500503) | after (7e152c0) |
| --- | --- | --- |
| 50,000 clients: the round of the search; the next | 27.7 s; 13.2 s | 3.6 s; 4.5 s |
| submissions that missed their round | 20,322, and 18 clients missed four running | 4,127 |
| peak memory | 17.8 GB | 13.7 GB |
| 15,000 on one machine: the round of the search | 4.5 s | 3.7 s |
| uploads in the next round | 27,425 | 18,037 |

The 4,127 are about what that link cannot carry once five servers share the uploads. The 18 clients were probably not the server's fault alone: those that
the checker named were all on one machine, and the swarms of that run were up to 7 s late.

### The fix had a hole

"Lives while it makes progress" is progress that liars can supply. [A review](testing.md#the-cryptography) had two of them send one piece every 4 s, while the third honest holder
had answered too early and was never asked again: 96 s for a batch, against 5.6 s before our fix. Now the last two peers get only as long again as the first four (1b0e2a0).

### Borrowing from four was not built

Borrowing from four peers, when only four are left. Two liars among them could make the borrower a third that agrees with them, and five would then
open a wrong value. A borrowed sum cannot be checked by fingerprint either, since each header has its own points.

## Three slow links: late, or missing?

[`wide` had failed](#third-attempt-a-link-that-cannot-carry-the-round-at-all) on machines of which three had slow links, and a repeat with three links
capped had a round of 32 s that nobody had explained. We had blamed the yielding of forwards to the log, and changed that. **We had blamed the wrong thing,** or at best a part of it.

### Making it happen on one machine

Each try on many machines had cost an hour of a hundred cores, so we had one run of each variant and little insight. The drill's `thin` had not shown the fault, because
it caps one server, and two slow servers are not needed. [`shaped.sh`](../drill/benchmarks/shaped.sh) gives all seven a real queue in the kernel, on one machine. With a fifth of
the crowd and a fifth of the speeds (480 Mbit/s for three servers and 760 for four, where a round needs 340), *every other round was given up*, with no fault and no attacker.
It took five minutes to find out. We should have built it first.

The three slow servers took in all that their links could carry, for whole periods: half again the size of a round, without finishing it. Five holders admit a submission, so
the first slow server to get one admits it for the other two, who then lack it. They waited 3 s, and repaired it: three fragments, over the link on which the one that they
wanted was queued. That made the next forwards later still. The 3 s were there so that liars could not put repair off for ever.

### Five rules, of which two were wrong guesses

One run each of `wide` with 10,000 clients, most of them stopped early, two at a time on one machine. The figures are seconds from the close, for the first rounds.

| | three links at 480 | three at 330 | all at 300 |
| --- | --- | --- | --- |
| as it was (08ab344) | given up, 21, given up, 19 | | (at 400: 32, 5, given up) |
| the sender marks a forward late; no repair while three peers do (e71e045) | 1.4, 1.4, 1.5, 1.9 | given up, 6, 24, 21 | (at 400: 1.4, 1.5, 1.5) |
| and go on waiting as the queues empty one by one | | 31, 8, 14, given up | |
| and take no upload while the round before is still coming | | 32, 7, 30, 33 | |
| and read no forward of the next round until this one is added up (bc37484) | 1.4, 1.4, 1.5, 1.9 | 8, 12, 7 | 24, 18, given up |
| the same, until it is published (3d1acd1) | | | 11, 8, 4, 8 |

The last two columns are links that cannot carry a round, and are only there to show how it degrades. The last run went on to give a round up, once a server withheld and another was wiped.

**Two guesses were wrong,** the third and fourth rows. Then we printed, each second, what a slow server still lacked. Two seconds after the close it had all but 500
submissions of 10,000. Those took it 30 s more, because the next round had begun, and its uploads and forwards got nine tenths of the link. With that mended, the sums were there
in 6 s and the *shares* took 17, for the same reason. Yielding until the round is published cured that, and needed less code.

**A wiped server** threw away every forward, because it could not open the packet, and then repaired or borrowed it all. It now keeps the fragment (156a180). In the first whole
round after the wipe it took in 1.9 GB, against 2.6 (one run each, with other changes between).

### Against the old code

[`links.json`](../drill/workloads/benchmarks/links.json) on an idle machine of 32 cores, alternately, three times each:

    benchmarks/shaped.sh ./lanternwall benchmarks/links.json /tmp/links 760,480,760,760,760,480,480 4 --ready 9000

| | 2dcd052 | bb851d8 |
| --- | --- | --- |
| verdict | failed, failed, failed | passed, passed, passed |
| slowest round | 32.4 / 32.1 / 32.8 s | 1.52 / 1.50 / 1.54 s |
| last byte to receipt, p50 and p99 | 16 and 40 s, in the second run | 9.8 and 19.9 s, in each |

**The price is the receipts.** They wait for the slowest stream of the fifth server, and nothing hurries that now. On such links most come in the last seconds of the round.

### Who may say that a link is full

- *The receiver, from forwards that come after their admission.* That was our first version, and hostile clients alone can arrange it: offer to an honest entry, get admitted through another, then send the body.
- *The helper, by not lending while its own queue to the asker is long.* That needs no trust, but the pieces from the first two helpers would be sent and thrown away for want of a third. Not built.
- *Three senders, of whom one is honest.* A review showed that the honest one may be slow by its own fault, or be made so. With two liars and 240 hostile clients it made idle
  servers decline uploads, and a round take 6.6 s instead of 0.2.
- *A sender, only if its other peers are quick.* The review's own fix. It switches the rule off when all the links are thin.
- **Four senders.** That is all the honest ones when two servers are away, and to fake it takes two liars and two jammed senders. A second review did that, with 240 hostile
  clients of 270, and had an idle server decline second uploads for ten seconds. We left it: so many could probably jam all five honest entries just as well.

The review found two more faults, both in yielding. A stream stops at its first forward of the newer round, so a few clients who uploaded a round early could block the older
round's forwards behind theirs (120 of 1,000 got through); entries now take no round before its turn. And with a long period the blocked streams timed out and were dialled
again until the peer had no connections left; a yield now lasts 15 s at most.

### One rule too many

We had also made a full link a reason to decline a *second* upload, since the slow servers were the only ones still taking those. The independent check then wrote
[`backwash`](../drill/workloads/outside/backwash.json), in which two servers censor and spoil forwards, and **four clients missed a round** on links as fast as the guide asks (bb851d8; the old code left out 16). We guessed
that receipts were too late. A log of every declined offer showed otherwise: forwards were only a second or two behind, yet for twelve seconds nearly every second upload was turned away.
A client waits over four seconds before it tries again, so a delay of one is not why it is asking. A forward now carries its delay, and a server declines only for a tenth of a period (6530046).

Our own run of that left nobody out. **The independent one still left out five,** on a busier machine. And with three links at 520, one and a half times the average, it gave a
round up, which bb851d8 had not. Both looked like the price of our fixes:

- With two servers withholding, four witnesses are *all* the honest peers, and their queues do not last equally long. One slow server stopped counting its link as full
  before the close, though repairs were filling it. It took on the next round while two others stood idle, waiting for it. Repairs now keep a link full, once it has been (edd6748).
- The vote to close used the same test as second uploads, and so had stopped waiting for forwards that were a second or two late. A censored client's third upload has
  less than two seconds to spare. The vote now waits for any full link. We did not confirm that this was what befell the five.

**Neither fix made `backwash` pass.** The independent runs, one each:

| submissions that missed their round; slowest round | all links at 740 | three at 520 |
| --- | --- | --- |
| 2dcd052, before any of this | 16 | not run |
| bb851d8, three witnesses | 4 | 1,059; 4.6 s |
| 6530046, four, on a crowded machine | 5 | a round given up |
| edd6748 | 2 | 7,705; 26.7 s |

The 7,705 must include clients who were admitted and had no receipt in time: the rounds themselves were only about 3,300 short.

On links thinner than the guide asks, and against two liars, the version that could be fooled by one slow sender did much the best. We kept four witnesses, because the attack on three
works on links of any speed.

### The link was full of copies

We had two ideas for what to try next: three witnesses to *stay* full, and less time for a client's second server. **Neither was it.** Before building them we printed, every two seconds, what each server took in.
In the last seconds of a round, up to 70% of the forwards that reached a slow server were of submissions that it already had. The clients of the two liars need their second uploads, and others send one when
a fast server's queue has emptied before the rest. Each went to all six peers, and the first copy, still in its own queue, went too.

The log already says who holds what. So an entry now looks, when a forward's turn comes, whether that peer has announced the header, and drops it if so (86ee683). A liar can switch off only its own forwards.
This needs no judgement of whether a link is full, and we should have looked for such a rule before tuning ones that do.

`backwash` with three links at 520, on 12 cores each, old and new side by side, with the cores swapped each time:

| | 071a2c1 | 678b0a7 |
| --- | --- | --- |
| verdict | failed, failed, failed | failed, failed, failed |
| submissions without a receipt in time | 477 / 3,055 / 5,273 | 98 / 726 / 87 |
| the smallest crowd, of about 9,495 | 9,291 / 8,192 / 8,259 | 9,425 / 9,410 / 9,445 |
| slowest round | 5.0 / 8.8 / 13.7 s | 4.0 / 6.5 / 3.9 s |
| a client's upload, a round | 377 / 376 / 377 KB | 375 / 381 / 384 KB |

Our other runs of that workload, with counters built in, had 1,728 such submissions before the change, and 72, 480, 41 and 270 with it and early forms of the client's change below.

**It still fails, and we do not expect to make it pass.** In its worst round the busiest server takes in 1.8 GB, which is 27 s of a 520 Mbit/s link, and the first upload comes after 3. A liar that wanted to could fill
the rest with forwards that fail their checks. The guide asks for 740.

**The cost.** In `bench`, three times each, a server's CPU went from 12.8, 12.9 and 12.9 s a round to 13.4, 13.2 and 13.3, and a client's from 8.0 to 8.3 ms. Bytes and waits were the same. Some of that 3% may come from always
running second, since a client that meets no fault does no more than before. A repeat in the other order fell on a busy host and settled nothing: 14.5 to 17.1 s for the old code, one run of which left 2,311 out, and 13.2 to 15.3 for the new.

#### What lost

- **Three witnesses to decline a second upload while the link is full** (fa6d454). One run left out 183, inside the spread of the runs without it. Uploads were 6% fewer. It is easier to fake, so it went.
- **Half of the time left for the second server, even if that is under a patience** (9d08eba). It left a twice-censored client 3 s for its third server instead of 1.7. A review then gave a 512 kbit/s client *one* censor:
  its third upload began before its second had ended, they shared the line, and it missed 3 to 7 rounds in 100 where it had missed none. At a period of 5 s it also made a slow log cost a fifth more uploads.
  A client could remember how quick its uploads are, but its entry decides that, and a proxy hides it. **Two censors who use up every wait still leave the latest clients only 1.7 s.**

What stayed of that (678b0a7) costs no uploads. A client that was declined with under 4.3 s left used to wait a patience, and so never asked again; it now waits half of what is left. And it asks last those who have had its body.
The test for the first found the second: each new pass began with the liar, who took two seconds to answer.

With both changes, at 4ef7de3, [the independent check](outside.md#a-fifth-time-with-thin-uplinks) passed `backwash` three times of three with all links at 740. So did the old server in our two runs on 16 cores, so we cannot say that the changes are why.
That check also found that [thin uplinks lose rounds to censors](../drill/workloads/outside/undertow.json), as they did before: in `undertow`, clients at 512 kbit/s were kept out of a round 8 and 10 times. The cure that we would try is for a client whose uploads are slow to draw its moment
from the first quarter of the period. It needs a review first, because an entry could then move one client's moments by reading slowly.

### Moving clients was not built

Moving a slow server's clients to the others would take a quarter off its link. But a client that is turned away pays for a handshake each round, and two liars who also
say that they are busy could use it to make the client stop trying.

## What reviews made of these rules

[The reading of the log and the ledger](testing.md#the-log-and-the-ledger) tried two attacks on the early rules. Neither worked.

- *A false borrowed sum.* It takes five whole vectors on one quadratic, and they are ciphertext.
- *Faking an overload.* The backlog is the third longest, so two slow readers cannot make one.

[The second reading of the cryptography](testing.md#the-cryptography) found one limit.
**With a third server down, two that stop reading fill the forward queues.** That is beyond the budget, and is now in the threat model.

## What a round costs a server

The target was 25 core-seconds a round for 50,000 clients, on a core that hashes at 1.45 GB/s, and 10 GB. We met the memory and **missed
the CPU**. The figures here are profiles of two rounds of 45,000 clients on 8-core virtual machines; [whole runs](#the-first-runs-at-full-size)
come out higher, because later rounds also send 170 KB of posts to 7,000 clients.

| core-seconds a round | 0cdad5a, the quickest server | df49b8d, mean of six | 03c10a9, mean of six |
| --- | --- | --- | --- |
| unsealing | 5.5 | about 1 | about 1 |
| hashing fragments | 2.3 | 2.6 | 1.7 |
| signatures | 2.7 | 3.1 | 3.1 |
| summing keys and fragments | 2.4 | 2.7 | 2.5 |
| system calls | 3.6 | 3.9 | 3.3 |
| TLS's cipher | 2.1 | 2.6 | 2.5 |
| waking and parking threads | 2.9 | 3.1 | 2.5 |
| copying | 1.5 | 1.7 | 1.0 |
| **all** | **29.5** | **30.2** (the quickest, 27.1) | **24.4** (the quickest, 20.2) |

### Five changes

1. **One encapsulation a key** ([how](sealing.md#one-encapsulation-for-a-keys-lifetime)) took out the largest item. The total fell by less, because in the same step we
   made the collector run more often.
2. **The collector.** Go lets the heap double, and the heap is 5 GB of fragments: servers peaked at 11 to 18 GB. Collecting at 40% growth
   brought that under 10, and cost 2.1 s of marking and 1.5 s of giving pages back and taking them again.
3. **Reusing vectors** took most of that out again. We had first judged it not worth the risk of a use after reuse. It is safe because a
   round's fragments are given up only when all its tasks have ended, and the one other reader copies under the lock.
   [The reading of the cryptography](testing.md#the-cryptography) agreed: recycled vectors hold only ciphertext, are wholly overwritten or cleared before use, and are handed over after their last reader. A peer cannot make a pool.
4. **Forwarding in batches of 20 ms.** We expected to halve the cost of waking threads, and got a fifth.
5. **BLAKE3** for the fragments.

What is left is flat: no item is over 14%, and two fifths is the cost of moving 10 GB through TLS and the kernel.

### A wrong guess about measuring

We scaled by the speed of SHA-256 on an idle core, as planned. These cores are threads of shared processors, and under load everything
runs more slowly than that test says: one signature check takes 52 µs alone and 61 in the profile. Seven identical servers in one run
differ by a third. The scaling thus counts against us twice. We report it all the same, since it was the rule before we saw the result.

### What would close the gap, and why we stopped

| idea | saves, estimated | price |
| --- | --- | --- |
| Check a header's signature only once a sealing chain, since the chain authenticates the rest | 2.7 s | An admitted header would no longer be one that its client is known to have signed. It needs a review of its own |
| Send fragments beside TLS, as they are ciphertext with a hash | 3.5 s | A second kind of link, on which one mistake exposes seeds |
| Clients send fragments directly | most of the sending | 2.4 times the client's bytes ([both were built](uploading.md#through-an-entry-or-directly)) |

A server's cost is the last of the four numbers, and it is now about one core of eight. None of these is worth making the protocol harder
to audit. That was our view then: [factored tables](factored-tables.md#the-servers-cpu-a-target-that-we-missed) later took up the first.

## The first runs at full size

These runs are all of whole tables, before factored tables and the short download. The targets are those of that time. Every run on many machines
is listed, here or above, the failed ones too. For the present code, see [the benchmarks](../docs/benchmarks.md).

### The machines

Seven virtual machines of 8 cores and 32 GB for the servers, and 25 of 2 cores for the clients unless a run says otherwise: AMD EPYC
with AVX-512, on hosts shared with others. An idle core hashed SHA-256 at 1.3 to 2.1 GB/s. Identical servers in one run differ in CPU time
by a third. Traffic went through tunnels that use the machines' own cores, and carried 2.4 to 6 Gbit/s each way.
**One set of machines is much better than another,** so compare two runs only if they are said to have shared theirs.

The 150 ms between servers comes from the drill's relay, which delays bytes but, unlike a long cable, does not make TCP open its window
slowly. When the network itself added the delay it carried only 1.75 Gbit/s, less than a round needs; those runs are
[the first collapse](#the-first-collapse). Clients had no added delay. The runs on many machines all came before [the rules for late forwards](#three-slow-links-late-or-missing), which were tried on one.

To repeat a run, follow [the recipe for many machines](../docs/drill.md#on-many-machines) with the workload named. Every figure is a field of the
`report.json` that `lanternwall-drill merge` writes. `python3 drill/outside/check.py WORKLOAD history.jsonl` gave a second, independent verdict.

### The targets, of which two were missed

For [`drill/workloads/standard/full.json`](../drill/workloads/standard/full.json): 50,000 clients, a tenth of whom drop out of each round, a burst of 1,400, one bad
table, a liar and a killed server. Each figure is the range over the runs in the next table. CPU is also given scaled to a core that hashes at 1.45 GB/s.

| | target | measured | |
| --- | --- | --- | --- |
| violations; rounds lost | 0 | 0; 0 | met |
| close to co-signed, slowest round, all well | 3 s | 1.7–1.8 s | met |
| the same with two faulty servers | 6 s | 1.6–2.0 s | met |
| last byte to five receipts, p99, all well | 2 s | 1.0–1.7 s | met |
| a client's upload | 300 KB | 284 KB | met |
| a client's CPU | 4 ms | 4.1–4.6 ms, scaled 5.0–5.5 | **missed** |
| a client's upload in quiet rounds | 50 KB within 20 rounds | 39–40 KB; under 50 from round 17 | met |
| the busiest server's CPU | 25 s | 28–36 s, scaled 38–43; the least busy, 23 s | **missed** |
| a server's peak memory | 10 GB | 8.0–8.8 GB; 11.8 in a server that is catching up | met while all are well |
| a server's disk writes | 0.75 GB | 0.14–0.16 GB | met |
| finding one culprit, against testing all one by one | 5% of the CPU; 1% re-read | 0.15%; 0.53% | met |
| 200 culprits; two entries that forward to only five | out within a period | 2.1 s; 2.0 s | met |
| decoding 1,400 posts | 100 ms | 19–21 ms | met |
| server CPU for each client, 50,000 against 5,000 | 1.1 times | 0.4 times | met |

**The server's CPU** is [explained above](#what-a-round-costs-a-server).

**The client's CPU.** Building a submission is 1.2 ms, down from 2.4 by [sealing once a key, a faster hash and less garbage](sealing.md#what-a-submission-cost-before-and-after-sealing-once).
The rest is checking a dozen signatures, TLS, the reconnections of those that drop out, and the drill's own bookkeeping, which the figure
includes. We then spent 0.9 ms [to save 23 KB](records.md#compressing-the-newest-round).

**Waits.** From handing over a post to seeing it published takes 33 s at the median and 93 s at p99. That is the workload's doing: its posts
arrive in the last second of a period, and one sender in a hundred drops out of two rounds running.

### Every run of `full`

| commit | violations | slowest round: well / faulty | receipts p99: well / faulty | wait p50 / p99 | each server's CPU a round | peak memory | a client: up / down / CPU |
| --- | --- | --- | --- | --- | --- | --- | --- |
| df49b8d | not judged | 1.8 / 1.8 s | | | 27–34 s | | |
| 03c10a9 | 0 | 1.78 / 1.91 s | 1.45 / 3.70 s | 33 / 93 s | 25–32 s | 8.6–10.0 GB; the liar 12.1 | 285 / 77 KB / 4.3 ms |
| 7faf25c | 0 | 1.73 / 1.93 s | 1.70 / 1.67 s | 33 / 93 s | 25–35 s | 8.3–8.8 GB | 285 / 77 KB / 4.5 ms |
| 435d0a7, power cut | 0 | 1.76 / 1.95 s | 1.33 / 4.58 s | 33 / 93 s | 25–36 s | 7.9–8.5 GB; server 2, 11.8 | 285 / 77 KB / 4.6 ms |
| 29b6edc, [200 machines](#third-attempt-a-link-that-cannot-carry-the-round-at-all) | **collapsed** | | | | | | |
| c4bfe2e | 0 | 1.78 / 1.56 s | 1.01 / 1.52 s | 33 / 93 s | 23–28 s | 7.7–8.0 GB | 285 / 44 KB / 4.1 ms |

- The first run published every round, but we deleted its readers' record by mistake before merging it.
- The liar at 03c10a9 ran without the server's setting for the garbage collector.
- The power cut is [`drill/workloads/benchmarks/power.json`](../drill/workloads/benchmarks/power.json). Server 2 lost its power, and its unsynced writes, 7 s into period 7
  while server 5 was lying, and came back 60 s later. No submission missed its round.

**Seen from outside** the machines, by their hosts, in samples of half a minute during the runs at 7faf25c and 435d0a7: the busiest server used 46 to 51% of its
8 cores, which includes the tunnels and the drill's relay, and none held more than 34% of its 32 GB. At c4bfe2e, on faster machines, it was 39 to 41% and 27%. The servers' own figures above come from the kernel.

### Other runs at full size

| workload | commit | what happened |
| --- | --- | --- |
| [`culprits`](../drill/workloads/benchmarks/culprits.json) | 435d0a7 | No violation. 200 malformed tables were convicted in one round, which was out 2.08 s after its close. With two entries forwarding to only five, rounds took 2.0 s at most, but receipts' p99 was 9.7 s and a server used 58 s of CPU and 10.8 GB |
| the same | d53e081 | **Collapsed** while warming up, on overloaded links: [the cause and the fix](#the-first-collapse) are above |
| the same | before bcb67a0 | Every round published, but the drill failed: four servers exited once at the start, because the previous run still held their ports |
| [`blackout`](../drill/workloads/benchmarks/blackout.json) | before bcb67a0 | No violation. All seven lost power, and unsynced writes, twice for 10 s: once just after a round was published, and once with a round's receipts given. No round aborted, and that one was out 11.9 s after its close. 176 submissions missed a round |
| [`wide`](../drill/workloads/outside/wide.json) | 7faf25c, f33d994 | No violation, by either checker, under ten attacks and six faults. The slowest round took 2.7 and 2.4 s. In the worst rounds receipts' p99 was 16 and 10 s, and clients uploaded 406 KB |
| the same | d8ad432 | No violation and no aborted round, but **much the worst tail**, on a fresh set of machines. With two servers gone, one round took 30.1 s and the next 24.2 s, of the 60 allowed; 20,895 submissions missed that second round, which kept 25,285 against a minimum of 25,000. Servers reached 18 GB, and used more CPU in every round than in the runs above, which suggests slower machines. [Server 1's link was full](#one-slow-server) |
| the same | 7a43b5f | **Violation:** a round aborted with 24,906 participants, with two servers faulty, on poor machines. [The probable cause](#third-attempt-a-link-that-cannot-carry-the-round-at-all) was changed in c4bfe2e |
| the same | c4bfe2e | No violation, and no submission missed its round. The slowest took 3.0 s, and receipts' p99 under faults was 5.1 s. The machines were good, so this does not show that the failure above is cured |
| the same, three servers capped at 2.4 Gbit/s | c4bfe2e | Stopped after three periods, and not judged. No round had aborted; one in the warm-up took 32 s |
| [`straggler`](../drill/workloads/benchmarks/straggler.json) with 50,000 clients on 50 machines, 900 posts, 20 culprits, and server 1 capped at 2.3 Gbit/s by the network | 4500503; 7e152c0 | On the same machines. Before: a round of 27.7 s, and **a violation**, 18 clients out of four rounds running. After: 4.5 s at worst and no violation, but 4,127 submissions missed a round |
| `blackout` | c4bfe2e | **Failed:** 3 of 4,500 posts had not been seen published when the run's time was up. By our mistake the first cut lasted 103 s, not 10, and two more followed. Five rounds aborted, one of them given up. [The details](repeated-checks.md#older-results) |
| `first`, since removed | 0cdad5a | No violation. 47 s of CPU and 17.8 GB, before the work on cost |

### Smaller and larger crowds

[`crowd`](../drill/workloads/benchmarks/crowd.json), with `clients` changed.

| clients | commit | each server's CPU a round | for each client | receipts p99 | slowest round | peak memory |
| --- | --- | --- | --- | --- | --- | --- |
| 5,000, stopped early | a4bccea | 6.6–9.8 s | 1.3–2.0 ms | | 1.4 s | |
| 5,000, no violation | 7e152c0 | 7.2–11.3 s | 1.4–2.3 ms | 1.0 s | 1.5 s | 0.9 GB |
| 50,000 (`full`) | c4bfe2e | 23–28 s | 0.5–0.6 ms | 1.0 s | 1.8 s | 8.0 GB |
| 75,000 | 19e5fa8 | 46–68 s | 0.6–0.9 ms | 13.4 s | 2.8 s | 17.3 GB |
| 100,000, **failed** | 2eb01c6 | 57–83 s | | | 29.6 s | 27.8 GB |

**75,000 is the largest crowd that these machines have carried**, with no violation and no submission missing its round, but with nothing
to spare: while all 75,000 took part, before the dropouts began, up to 1,009 missed a round. **The network gives way first.** Forwards queue,
receipts come late, and late forwards turn into repairs; CPU was then under a third of what the machines have. Five servers can seat 75,000 clients, so that is also
the most that could survive two failures.

**100,000 is too many.** With the clients on 35 machines, four rounds aborted and then four published, with 82,141, 91,045, 88,243 and 65,857. The server that we looked at had all its 15,000
seats taken, and memory was still rising when we stopped. An earlier try at 29b6edc, with the clients on 100 machines, admitted at most 1,417. Nothing between 75,000 and 100,000 was tried.

### Benchmarks, the soak and fuzzing, on one machine

    go test ./internal/whole/table -run '^$' -bench Decode -cpu 1        # 1,400 posts: 19 to 21 ms
    go test ./internal/whole/tally -run '^$' -bench Find -cpu 1          # one culprit: 70 ms and 266 re-read; one by one: 47.8 s
    go test ./internal/submission -run '^$' -bench . -cpu 1        # each step of a client and of a server
    lanternwall-drill drill/workloads/standard/quiet.json --out quiet             # 39 to 40 KB; its burst cost two aborted rounds
    lanternwall-drill drill/workloads/benchmarks/soak.json --out soak

These were on a Xeon that hashes at 1.46 GB/s, but for the soak. The comparison with testing one by one uses the same code, which has a fixed
cost for each sum; against code tuned for single clients we estimate 1.5%.

**500 rounds** of 2 s, with churn and 24 kills, wipes, pauses and rollbacks, on one 8-core machine at 03c10a9: no violation and no aborted
round. The three servers that ran throughout stayed between 77 and 87 MB and between 226 and 252 open files from the first tenth of the run to the last.
Their folders grew from 8 to 14 MB, which is what 500 rounds of 11 KB add to the archive.
**At edd6748 the soak failed,** on four cores beside two large runs: 38 of its first 75 rounds aborted with too few participants, and none after. Its clients were running up to 4.9 s
late. On eight cores of its own it passed twice, with no aborted round: at 071a2c1, and at 4ef7de3 with 81 to 86 MB and 299 to 314 files throughout.

**Fuzzing.** `bash .ci/fuzz 10m` at a4bccea ran each of the 50 targets for ten minutes on a core of its own, and found no failing input. Two ended
with the fuzzing engine's own "context deadline exceeded" as their time ran out. At edd6748 the five targets of `wire`, `server` and `spool` ran for two minutes each, and found none.

[The baseline](baseline.md) has `bench`, played against the first version that passed it.
