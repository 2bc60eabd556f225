# One slow server

`wide` took under 3 s a round twice, and then, on another set of machines, 30 s and 24 s, with 20,895 submissions missing a round. We
guessed slower processors. The servers' own samples said otherwise: server 1 took in 330 MB/s all the time, where the others took 450 and then rested.
Its link was full. Nobody missed it while six others were there, and then two went away.

We made that happen on purpose: a server's link capped at 2.3 Gbit/s, 20 malformed tables, and two other servers gone just after the close
([`straggler.json`](../drill/workloads/benchmarks/straggler.json) is the same on one machine). The first try gave 27.7 s.

## Five faults, each of which fed the others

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

## The fix had a hole

"Lives while it makes progress" is progress that liars can supply. A review had two of them send one piece every 4 s, while the third honest holder
had answered too early and was never asked again: 96 s for a batch, against 5.6 s before our fix. Now the last two peers get only as long again as the first four (1b0e2a0).

## Not built

Borrowing from four peers, when only four are left. Two liars among them could make the borrower a third that agrees with them, and five would then
open a wrong value. A borrowed sum cannot be checked by fingerprint either, since each header has its own points.
