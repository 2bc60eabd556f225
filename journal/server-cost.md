# What a round costs a server

The target was 25 core-seconds a round for 50,000 clients, on a core that hashes at 1.45 GB/s, and 10 GB. We met the memory and **missed
the CPU**. The figures here are profiles of two rounds of 45,000 clients on 8-core virtual machines; [the benchmarks](full-size.md)
have whole runs, which come out higher, because later rounds also send 170 KB of posts to 7,000 clients.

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

## What we tried

1. **One encapsulation a key** ([sealing.md](sealing.md)) took out the largest item. The total fell by less, because in the same step we
   made the collector run more often.
2. **The collector.** Go lets the heap double, and the heap is 5 GB of fragments: servers peaked at 11 to 18 GB. Collecting at 40% growth
   brought that under 10, and cost 2.1 s of marking and 1.5 s of giving pages back and taking them again.
3. **Reusing vectors** took most of that out again. We had first judged it not worth the risk of a use after reuse. It is safe because a
   round's fragments are given up only when all its tasks have ended, and the one other reader copies under the lock.
4. **Forwarding in batches of 20 ms.** We expected to halve the cost of waking threads, and got a fifth.
5. **BLAKE3** for the fragments.

What is left is flat: no item is over 14%, and two fifths is the cost of moving 10 GB through TLS and the kernel.

## A wrong guess about measuring

We scaled by the speed of SHA-256 on an idle core, as planned. These cores are threads of shared processors, and under load everything
runs more slowly than that test says: one signature check takes 52 µs alone and 61 in the profile. Seven identical servers in one run
differ by a third. The scaling thus counts against us twice. We report it all the same, since it was the rule before we saw the result.

## What would close the gap, and why we stopped

| idea | saves, estimated | price |
| --- | --- | --- |
| Check a header's signature only once a sealing chain, since the chain authenticates the rest | 2.7 s | An admitted header would no longer be one that its client is known to have signed. It needs a review of its own |
| Send fragments beside TLS, as they are ciphertext with a hash | 3.5 s | A second kind of link, on which one mistake exposes seeds |
| Clients send fragments directly | most of the sending | 2.4 times the client's bytes ([entry-or-direct.md](entry-or-direct.md)) |

A server's cost is the last of the four numbers, and it is now about one core of eight. None of these is worth making the protocol harder
to audit.
