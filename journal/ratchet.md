# Dealing seeds once for ten rounds

**The problem.** With factored tables a client sent 5,745 bytes in a round with no new key. Its factors were 1,264 of those. Sealed seeds were 3,479,
and their hashes 672.

**The result.** That round now takes 2,257 bytes. One round in ten takes 13,660. We aimed at an average under 4 KB, and a client that keeps its
connection meets that. One that loses it in every tenth round does not.

Each figure is from one drill of 300 clients and 30 periods of 5 s. It is bytes up for each client and round, above TCP, handshakes included.

| | no dropouts | 10% dropouts |
| --- | ---: | ---: |
| before | 6,575 | 7,011 |
| roots, with the servers' keys replaced in turns as before | | 6,214 |
| **roots, with all keys replaced in one round** | **3,413** | **4,395** |

## What was built

The client deals a *root* to each pair, and hashes it forward each round. A seed is a hash of that round's root and a salt
([the protocol](../docs/protocol.md#seeds)). Only the packets changed. Seeds, their hashes, what a server writes down, repair and the audit are as they were.

**Servers keep no new state.** We already had the trick, [for encapsulations](sealing.md#not-sending-the-encapsulation-again): the client's *connection*
remembers, and the entry forwards whole packets. So every server gets the roots again each round, and a restart, a wiped disk or a lost key costs what
it did before. The entry remembers 11.5 KB a connection, up from 8.

**A root ends with the first of the keys to which it was sealed.** Otherwise a stolen key would open rounds that do not name it. Any server holds 15 of the 21
roots, so any new key means a new dealing. While servers took turns, that was seven rounds in ten. So they now change keys together.

## What it gives up

- **All seven servers decapsulate in the same round,** and check every signature in it. By benchmarks that is about 8 core-seconds more for each, at 50,000 clients. Each paid that
  before too, but the other six were quick meanwhile.
- In other rounds a server spends 16 µs on a packet at step 5, against 5 before. That is 0.5 core-seconds a round.
- A copy of a client's memory opened its next rounds for its entry. It now does so for any server, because the header is enough. It opens no earlier round.
- Two liars who steal a third server's key need that server's packet from any one round of the ten, and not from each.
- A hostile server that changes its key in every round makes each client send about 6.9 KB, which is what it could do before.

## The round in which the keys change

We tried it first on one shared machine: 12,500 clients, a period of 15 s, and each server confined to two cores. That is the load on a core of 50,000 clients on four.
**The round aborted as stalled.** Receipts took 7.8 s at the median, against 0.8 s in other rounds, and clients made 30,000 uploads. Other work had raised the machine's load to 130 by then,
and the two servers that we looked at never got more than one of their two cores. So the run does not say what four free cores would do. It does show how a server that is too small will fail: in every tenth round.

So we ran `full` on separate machines, with 50,000 clients and four cores a server. No round aborted, and nobody missed one. A client sent **4.7 KB** a round, against 7.3 before.
In the round with new keys, receipts took 1.8 s at the median and 3.1 s for the slowest 1%. In the other rounds they took 0.9 s and at most 1.4 s. The workload has two servers faulty around then. That is one such
round, in one run. Our target when all is well is 1.5 s, and we expect every tenth round to miss it on four cores: the first round, whose keys are all new too, took 2.7 s.

## Options that were not built

These figures are calculated. The first three are savings on the 5,745 bytes; beside roots they would save a tenth as much, or a fifth with dropouts.

| option | bytes a round | why not |
| --- | ---: | --- |
| One holder of each seed derives it from its chain | −672 | Needs no state, but saves a fifth of what roots do, and every server's packet has another layout |
| No cipher's tag, since hashes check the seeds | −112 | Small |
| Seeds of 16 bytes | −1,680 | Weaker than the sealing keys, and a recording can be attacked for years |
| One hash over the 21 hashes | +704 | Each server must then be sent the six that it cannot compute |
| Hashes of 16 bytes | −336 | With 2⁶⁴ work a client could deal two seeds for one hash, and stop a round |
| Hash the roots once, and not the seeds each round | −605 | Servers would have to keep and lend roots. One round's folder would then open the next nine |
| Keep the turns, and seal the old roots to each new key | +370 | A stolen key would open up to nine rounds after it was retired |
| Change keys in four groups, so that five servers are always quick | +1,070 | The way back, if small servers cannot bear the common round |
| An entry remembers packets from one connection to the next | up to −1,000 with dropouts | 11.5 KB for every client that it has ever seen, and a message to agree on what it has |

What is left of an ordinary round is the factors (1,264), the seeds' hashes (672), the stamps (112), the signature (64) and 145 of other fields and framing.

## What went wrong

The first version bound a packet to no header, since the seeds' hashes seemed to do that. At the same time servers began to skip the signature of a header whose
packet opens on a known chain. Each change was sound alone. Together they let an entry flip any bit of a claim, and so convict an honest client or mark its post. A review of the design
found it, and so did the merge; it never reached the main branch. The *stamp* is the cure. It costs 112 bytes, and saves each server 52 µs a client.

## A client's CPU

The target is 1.5 ms a round, and we missed it. In the drill with dropouts a client took 2.9 ms before and 2.7 ms after, on a busy machine. This is its profile now:

| | share |
| --- | ---: |
| checking five signatures on the receipt, and the cosignatures | 30% |
| building the submission, with seven encapsulations in one round of ten | 14% |
| reading and writing the socket | 10% |
| the rest of reading the round's brief | 6% |
| handshakes | 5% |
| Go's scheduler and collector, with 300 clients in one process | 17% |

Two gains were plain. The seven packets go in one message, which saves six writes and about 130 bytes. And a client made and checked a certificate for every connection, at 84 µs.
Nobody checks that signature, so it now puts its key in a copy of a blank one, at 1 µs.

The largest part is ten signatures, by keys that never change. [Tables for each key](sealing.md#hashes-and-signatures) would save a third of that, and need a library other than Go's own.
