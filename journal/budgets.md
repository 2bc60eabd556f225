# A budget for every input

[The threat model](../docs/threat-model.md#what-each-input-can-cost) has the budgets. This file says how each was found and chosen.

## Strangers

What somebody without a key can cost a server.

## Lying servers and hostile members

What somebody with a key can cost a server.

**Two liars now cost an honest server 2.6 times the CPU and 1.2 times the memory of a quiet round. Before, it was 8.2 and 8.8 times.** The aim was three.
The mean meets it, and so does every server's mean. The worst single round does not: 3.4 times, in the period in which the attack begins.
[The benchmarks](../docs/benchmarks.md#what-two-liars-cost-the-others) have the table.

### The problem

Two faults were known. A new link of the log queued 32 MB before the limit on sending applied. And a forward with a true header and a junk packet cost
a decapsulation, 30,000 times a period. We then read every message of both peer ports, in both directions, and found more:

- A report of the log could be 4 MiB. Its commit, made of empty signatures, took 400 MB to refuse. Each peer is asked every second.
- A frame of the log could hold 32,000 empty messages, all of which the parser built.
- A feed could be one round of 24 MB and a hang-up. A server asked again five times a second, for each running round.
- Rounds, blocks, repairs and feeds could be asked for 100 times a second, whatever their size.
- A liar could give each proposer different statements, and fill its own blocks with signatures to check.

We taught the drill all of these first, as `exhaust` and `bloat`. With 300 clients they grew a server from about 100 MB to 5.6 GB.

### What we tried

| step | CPU a round under attack, where a quiet one took about 6 s | |
| --- | --- | --- |
| no budgets | 46 to 60 s | on 12 cores that were too few, so a lower bound. Up to 6.9 GB |
| a token bucket for each kind of input | 13 to 22 s | the cost was spread thin, and much of it was waking for each token |
| waits of 50 ms at least, and half the rate for downloads | 13 to 21 s | on a busy machine. Full blocks got dearer, and became the largest part |
| junk slows the blocks; limits on forged headers and on hang-ups | 13 to 17 s | on machines of their own, from here on |
| the attackers also spoil every packet, and get two tries | 14 to 20 s | their clients move to honest servers |

**Failed forwards.** Charging the entry lets hostile clients throttle an honest entry. Charging the client lets a hostile entry lock it out. So a failure is
charged to the pair. A false signature is charged to the entry alone, because an honest entry has checked it. We began with one try for each pair.
`TestPrivacy` then failed: its liars send a false part and then the true one, and their accomplice was no longer admitted. Two tries keep that attack as it was.
By calculation they cost 3 s a round if the liars spoil all their own clients' packets, and 10 s if every client is their accomplice.

**Full blocks.** Refusing a proposal for its junk would touch the argument that the log goes on. Fewer statements in a block would slow recovery from a stall.
So junk only puts off the next blocks, from ten a second to three, and urgent statements do not wait.

**The bequest.** A succession names only its hash. Three peers cannot vouch for its size, because only two honest ones are sure to have it. A file would let a liar
fill the disk. So a newcomer reads it twice, and only hashes the first copy.

**A wrong guess.** We first made a peer's fourth subscription to a feed wait a second. `TestPrivacy` failed again: its prying servers subscribe every second, and heard almost
nothing. Now only repeated messages wait, by their size. That came after the runs on separate machines.

**Honest servers do not meet the limits.** A build that printed each wait for a peer's rate of frames, statements, forwards, requests, downloads or repairs printed none in `full`, with 50,000 clients, or with whole tables and 10,000.
We did not run 100,000.

### What is left

- Handshakes come before a key is known, so a liar can spend on them whatever a stranger can. The figures include only about 60 a second.
- The attackers do not fill the log's links and its blocks at the same time, and give each victim only one kind of junk on those links. From profiles we guess that the
  rest would add up to 2 s. They send no false bequest or federation file, for which there are only Go tests.
- While a third server is down, junk in the write-ahead log is still kept until a block is decided.
- A member can have 20 old rounds a second prepared, on the one core that all members share for it.
- A liar can answer each request for a withheld text with 24 MB. Those requests back off to one an hour for each round.

## What a client takes from a server

What one server can cost a client, a reader or a mirror.
