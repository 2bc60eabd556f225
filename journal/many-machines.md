# Half a million clients, on many machines

**Result: `breaking` does not pass.** With the three fixes below, rounds had 522,000 of 5,000,000 members, and were co-signed 5 to 9 s after the close.
But the burst took 100 s beside a liar, and the next round aborted. Without the second fix, rounds stalled above 370,000 clients. `million` was not played.

## The question

Does `breaking` keep every promise, and what gives way first above it? One machine cannot say. Its 580,000 clients need about 96 GB at 165 KB each,
and seven servers with 5,000,000 members and their fronts need more than the rest of 125 GB. At 2 ms a round, the clients alone would need 39 of its 32 cores.

## The four runs

The workload was unchanged, with `--real-rtt` and CPU profiles on. Members were in the ledger beforehand. Operators were a real 150 ms apart, and clients had no added delay.
Each server had a virtual machine of 8 Zen 3 cores, without GFNI. The host took up to half of a machine's time.
The network was made of tunnels, which used up to two cores of each machine. They carried about 1.9 Gbit/s, or some tens of thousands of packets a second.

| run | each operator's machines for fronts | clients' cores | code | largest full round | what gave way |
| --- | --- | --- | --- | --- | --- |
| 1 | 3 of 2 cores, with 9 fronts | 160 | 8cb1132 | 123,374 | the fronts' machines |
| 2 | 3 of 8, with 9 | 160 | with reading ahead | 123,449 | the clients' machines. Rounds of 235,000 and 306,000 followed, and then all stalled |
| 3 | 3 of 8, with 18 | 384 | with fix 1 | 370,336 | the rounds' lock, and then the fronts' network |
| 4 | 3 of 8 and 3 of 6, with 18 | 384 | with fixes 1 and 2 | 522,214 | the widening |

Only run 4 was played to its end and checked. In runs 3 and 4 a server's own port took no clients. **Run 4 gave an operator 50 cores on seven machines, where the target is 32 on four.**

## The fixes

**1. A new connection's window stayed narrow.** A round of 58,500 took 10 s, where one machine's relays had shown about 2. Linux widens a window only while what arrives is read at once, and a bundle is read in turn.
Our first guess was a limit on unsent bytes, which peers do not have. These are seconds, over the 42 links, when all seven fetch from all on new bundles. Each was run once.

| | 9 MiB | then 76 MiB |
| --- | --- | --- |
| as it was | 5.5 to 9.5 | 3.9 to 28 |
| a goroutine reads each connection ahead | 2.2 to 3.2 | 2.3 to 15.5 |
| the kernel begins with a buffer of 8 MiB | 0.4 to 2.0 | 1.4 to 4.0 |
| both | 0.4 to 3.1 | 1.3 to 6.1 |

So the fix sets that buffer before connecting, and reading ahead was dropped. The round then took 2.3 to 2.8 s. It needs a `net.core.rmem_max` of 4 MiB, and otherwise does nothing.
Packets there were 60,000 bytes long, which may have made the fault worse.

**2. A server that fell behind stayed behind.** At each block it looked up the member of every waiting item, under the rounds' lock. That took 24 s of a minute, while nearly half of the cores stood idle.
The fix looks up one item of each batch, and the rest only if that one has changed. A cache in the ledger would have had to follow every change of standing. Run 4 also had more machines for fronts, so this gain was not measured by itself.

**3. ML-KEM left the vector registers in use,** and the SHA-256 that followed was slow. One `VZEROUPPER` takes a packet from 242–256 µs to 148–151 on Zen 3, in three alternating runs of `BenchmarkServer`. Zen 5 gains nothing. No run above had it.

## Run 4

All 66,000 posts came out once. Only rules of progress were broken: `two_periods` 14 times, `keeps_coming` twice, `no_needless_abort` once, and `nobody_shut_out` twice. One round gave 11,300 clients no receipt, and one left out 19.

| target | | |
| --- | --- | --- |
| every promise, and no aborted round | missed | above |
| a client: 4 KB a round | missed | 1.7 to 2.1 KB in the last six rounds. 3.9 KB with restarts, and 16 to 21 KB beside the faults. After the burst, 158 KB came down |
| co-signed in 5 s | missed | 4.5 s at 370,000, and 5.2 to 8.8 s at 522,000. At 488,000, about 3 s was the audit's shares on their way |
| the burst in a period, on 5 Gbit/s | missed, on 1.9 Gbit/s | 100 s for 46,754 posts in 64 sheets |
| an operator: 1 Gbit/s on average | met | 0.46 in and 0.48 out, over the twelve periods. That leaves out half of the burst, and a later period in which 19 GB went out |

These are server 1's costs in the period before each deadline. The bytes are its own process's, its fronts' links included.

| clients | | CPU (s): server / fronts | memory (GB): server / fronts | in / out (MB) | co-signed (s) |
| --- | --- | --- | --- | --- | --- |
| 51,121 | steady | 13 / 10 | 1.1 / 1.3 | 106 / 101 | 2.3 |
| 124,180 | 87,000 arrive | 52 / 101 | 1.4 / 1.6 | 439 / 300 | 3.2 |
| 249,525 | 145,000 arrive | 81 / 165 | 1.9 / 2.3 | 863 / 601 | 4.1 |
| 370,307 | the same | 96 / 180 | 2.5 / 3.1 | 1,204 / 894 | 4.5 |
| 488,445 | the same | 107 / 199 | 3.5 / 4.0 | 1,555 / 1,176 | 6.3 |
| 466,730 | a liar, a dead server and a widening | 106 / 358 | 4.9 / 10.2 | 2,104 / 1,990 | 11.1 |
| 522,000 | steady, the last five rounds | 35–47 / 45–65 | 3.7–4.0 / 8.1–9.3 | 950–1,020 / 890–1,040 | 5.2–8.8 |

## What is still wrong

- **Overloaded fronts can make a published round thin.** In run 1, with no faulty server, rounds came out with 197,000 of 370,000 clients, and 169,000 of 488,000. Callers were lost in the kernel's queues, and enough servers still vouched.
  The crowd had only just grown, so the rule on fallen crowds did not see it. Later it aborted its three rounds, and the crowd sank to 25,000. Run 3 published 154,000 of 467,000. This and the storm were later [mended in part](bugs/bug-780-overloaded-fronts.md).
- **A storm of handshakes need not pass.** Late receipts send everyone to more servers. In runs 1 and 3 that filled the fronts' machines, and had not eased when we stopped, five to ten minutes later.
- **A large widening is slow beside a liar.** Four sheets took 39 s with a liar and a dead server, and 16 s without. The 64 sheets took 85 s, of which this network needs about 43 by calculation.
  [A model](fast-widening.md) has since found and mended a wait for the log, and gives a likely cause of the abort.
