# The cryptography that is paid for every client

**The problem.** At full size a server spent about 35 core-seconds a round, against a target of 25. For each client it paid 115 µs to
unseal, 63 to hash a fragment and 52 for a signature. A client's `Build` took 2.4 ms of its 4, half of that in sealing.

Figures are for one core that does SHA-256 at 1.45 GB/s, at capacity 1,000, on a busy machine: each is the least of 15 or more short runs
of `go test ./internal/submission -run '^$' -bench . -cpu 1`.

| µs | before | now | now, in a round with new keys |
| --- | ---: | ---: | ---: |
| server: unseal | 115 | 6 | 116 |
| server: hash and fingerprints | 75 | 46 | 46 |
| server: signature | 52 | 52 | 52 |
| client: seven packets | 1,164 | 27 | about 190 for one key; 1,170 for all seven |
| client: `Build` | 2,440 | 1,080 | |
| bytes uploaded, above TCP | about 288,900 | 281,054 | 282,174 for one key |

That takes 6.9 core-seconds off nine of a server's rounds in ten, and only 1.4 off the tenth. These are sums of benchmarks, not a run at full size.

Since then, packets carry roots and not seeds, and the servers' keys change together again: see [ratchet.md](ratchet.md).

## One encapsulation for a key's lifetime

| option | |
| --- | --- |
| An HPKE context, as it is | Its key never changes, so a seized client opens everything that it sent under it. A server that missed a packet loses count |
| A ratchet, with the server keeping step | Packets come out of order, and replayed. State that must be right is state that can be poisoned |
| **A ratchet, with the server remembering only its start** | Up to 15 hashes more. The memory holds only what the key would compute, so it can be lost or full, but never wrong |

Only the last was built. The server gains no secrecy from a ratchet, since its key opens every packet anyway. The packet's key is derived
from the header too, so a virtual machine that is resumed twice repeats a step but not a key.

**What it gives up.** A copy of a client's memory now opens its *later* packets, until the keys change, and 15 at most; before, it opened
none. And an entry can tell a restarted process from a reconnected one, because all seven encapsulations change.

**The herd.** In the round that first names a server's new key, it decapsulates for everyone, as it used to every round: 5.8 core-seconds
at 50,000. So does a restarted server. Keys used to change all together; now each server has its own turn in ten, so the other six are
quick in that round, and a client pays for one key. Spreading one server's bill over several rounds would need its old key to live
longer, which is the wrong way round. A hostile client can cost what every client used to. So can a hostile entry, for each packet that it
spoils, but it cannot make the next one cost more. A hostile server that changes its key every round costs a client 0.17 ms and 1,120 bytes.

## Not sending the encapsulation again

The first idea was to leave it out once a receipt showed that servers had it. That is unsafe. A receipt speaks for five servers, the entry
chooses which, and a restart forgets: the others would count as faulty for up to ten rounds, and after a power cut nobody could open
anything. Keeping chains on disk fixes only half of that.

But the bytes that matter are on the client's connection, and the entry is untrusted already. So the *connection* remembers, and the entry
forwards whole packets. A new connection starts with nothing on both sides. It saves 7,049 bytes in the average round, for 8 KB of an
entry's memory a connection.

## The ratchet was not enough

Our test showed that the ratchet's state opens no earlier packet. Then we read all the memory of a process that had built ten
submissions, with a collection after every fourth, and looked for the secrets:

| found after ten rounds | chains' first secrets, of 7 | later ones, of 63 | packets' AES keys, of 70 | one seed a packet, of 70 |
| --- | ---: | ---: | ---: | ---: |
| a plain build | **7** | 1 | 40 | 5 |
| `runtime/secret` | 0 | 0 | 7 | 0 |
| `GODEBUG=clobberfree=1` | 0 | 1 to 3 | 7 to 14 | 5 |

`crypto/hpke` leaves copies in freed memory, and a quiet process does not reuse it. We had guessed that it soon would. One such copy undoes
the whole ratchet, and the AES keys suggest that sealing afresh each round had much the same leak. The keys in the last two rows are
no more than were made since the last collection, which the runtime forces every two minutes.

`runtime/secret` is the right tool, but needs a `GOEXPERIMENT` that `go install` does not set, and works on Linux only. So
`lanternwall client` starts itself again with `clobberfree`, at 80 µs a `Build`, and `Build` overwrites its stack. `TestTrapSeizedMemory`
then finds no seed and no used secret of a chain, and fails without either measure. What is left: Windows cannot restart a process in place; a
program that embeds the client must set the variable itself; it is a debugging setting, which Go may drop; and a collection in the
middle of `Build` can move the stack and leave a copy. Move to `runtime/secret` when it is no longer an experiment.

## Hashes and signatures

| a fragment of 92 KB, µs | with assembly | without SHA instructions | plain Go |
| --- | ---: | ---: | ---: |
| SHA-256 | 64 | 241 | 454 |
| **BLAKE3, zeebo** | **38** | does not use them | 199 |
| BLAKE3, lukechampine | 45 | | |

The one we chose uses AVX2 and never AVX-512. It saves a server 1.3 core-seconds and a client 0.18 ms, for one line and one more library.
It has no assembly for ARM, where SHA-256 has instructions: there we expect a client to lose about 1 ms, and have not measured it.

| a header's signature | µs |
| --- | ---: |
| **the standard library** | **49** |
| curve25519-voi | 40 |
| the same, with a table kept for each key | 33 |
| the same, in batches of 7 / of 64 | 32 / 25 |

We kept the standard library. Batches would save 1.2 core-seconds, but need a queue, a second pass whenever one forgery spoils a batch, and the
cofactored equation everywhere, or a client could sign what only some servers accept. Our version of that library is from 2023.

## The rest of a client's round

From profiles of 1,000 clients in one process, with 850 posts a round. The machine's load was over 200 on 32 cores.

- The pad was a second table-sized vector. It is now made in place: `Build` allocates 611 KB instead of 906, and 276 of that is the upload.
- That made things worse in the drill, though not in the benchmark: the pad took 22% of the CPU, half of it in one addition. Adding into a
  fresh page reads it and then writes it, which is two faults. Clearing the zeros first brought 271 faults down to 203, and 22% to 15%.
  Reusing the buffer would save more, but a slow upload could still be reading it while it held the next round's key.
- Texts were checked for UTF-8 both when parsed and when verified, at 0.2 ms each. Now once.

A client then took **4.6 ms** a round, which misses the target (5.4 before the clearing, in one run each). Of that, `Build` is 38%,
the record 23% (signatures 9, UTF-8 5, hashing 4), sockets and TLS 13%, the receipt 8% and the collector 6%. Signatures ran at least a
quarter slower there than in the benchmark, so an idle machine may meet the target; we had none. The drill's clients run without `clobberfree`.
A first run, confined to six cores that other work also used, starved its clients and lost most of its rounds.
