# Sealing the seeds

**A client seals its secrets to each server once in ten rounds, and hashes them forward in between.** All seven servers change their sealing keys in the same round.
With factored tables an ordinary round then takes 2,257 bytes, where it took 5,745, and one round in ten takes 13,660. At full size a client sends 4.7 KB a round, against 7.3 before.

Every tenth round is the dear one: about 8 core-seconds more for each server, at 50,000 clients. A server that is too small fails there first. A client's CPU is 2.7 ms a round, against a target of 1.5.

Used secrets must be gone when a machine is seized. That took far more than a ratchet: a review found four places where they stayed, and all four are mended.

We got here in three steps. At first every round was sealed afresh. Then one encapsulation served for a key's lifetime. Last, the packets came to carry roots in place of seeds.

- [What a submission binds](#what-a-submission-binds)
- [Step 1: sealing afresh in every round](#step-1-sealing-afresh-in-every-round)
- [Step 2: sealing once for each key](#step-2-sealing-once-for-each-key)
- [Step 3: dealing seeds once for ten rounds](#step-3-dealing-seeds-once-for-ten-rounds)
- [Erasing what has been used](#erasing-what-has-been-used)
- [What four reviews found sound](#what-four-reviews-found-sound)

## What a submission binds

- **The header's hash covers its signature.** The other way, a client could not give one submission two names. But a server that repairs a header by its
  hash would then have 64 unchecked bytes. A client that signs twice only splits its own holdings, so the hash covers everything.
- **A fragment needs both its hash and the fingerprints.** Once the header is out, the points are public, and an entry server can add any polynomial that
  vanishes at them; only the hash stops that, and without it an entry could get an honest client convicted. The hash in turn says nothing about whether
  the seven fragments fit together. Each has a test that passes the other check.
- **There is no plain table.** The client computes the pad and adds its entry onto it, touching every word, so there is one secret less to erase. Erasure is
  still partial: Go gives no way to clear the key schedules inside `crypto/aes` and `crypto/hpke`, or copies on stacks.
- **Attackers use the real stages.** `Build` is six exported stages, so that tests and the drill can tamper between them, and the package needs no switch to misbehave.

Two checks were made once, with whole tables.

- Building with a post and without gave the same execution count for every block of `submission`, `table`, `pad`, `share` and `field` (Go's coverage
  counters, 20 builds each). That is evidence about the source, not about the compiler's output or about memory addresses.
- We wrote submissions and the audit a second time, in a hundred lines of Python with plain integers, following docs/protocol.md. It reproduced both files of test
  vectors at the first try, except for the packet and the texts step, which it did not cover. It had the same author, so it shows that the text and the code
  agree, not that a stranger will find the text clear.

[The reading of the cryptography](testing.md#the-cryptography) added that the fingerprints are the weakest bound against grinding: 2⁹⁵ tries at capacity 1,000, and 2⁹⁰ at 7,000. A success spoils one round. That is enough, but was not stated.

## Step 1: sealing afresh in every round

At capacity 1,000, on one core that does SHA-256 at 1.4 GB/s (`go test ./internal/submission -run '^$' -bench . -cpu 1`, at 0fd33e2, median of five):

| a client, each round | µs | a server, each client | µs |
| --- | ---: | --- | ---: |
| seeds and claim | 30 | signature | 54 |
| key, pad and table | 483 | unsealing and seed hashes | 119 |
| seven fragments and their hashes | 607 | fragment hash and fingerprints | 78 |
| fingerprints and signature | 56 | key share, in a bucket of 256 | 43 |
| seven packets | 1,164 | claim share | 10 |
| all of `Build`, with a post / without | 2,438 / 2,462 | together | 304 |

An earlier run, on the same machine under other load, gave 3.9 ms for `Build`. It allocates about 1 MB.

Sealing is the largest item on both sides, and most of it is X25519 in the standard library. Keeping parsed sealing keys between rounds would save a client
about 0.2 ms, which is not worth a cache. Keeping one HPKE context for a key's lifetime would save nearly all of it. It was not built: the client would hold a
secret from round to round that opens its earlier packets, unless it is ratcheted, and servers would need state for each client that survives restarts.

We built it later all the same, with a ratchet and without that state. That is step 2.

## Step 2: sealing once for each key

**The problem.** At full size a server spent about 35 core-seconds a round, against a target of 25. For each client it paid 115 µs to
unseal, 63 to hash a fragment and 52 for a signature. A client's `Build` took 2.4 ms of its 4, half of that in sealing.

### What a submission cost before and after sealing once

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

### One encapsulation for a key's lifetime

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

**The turns did not last.** Since [step 3](#step-3-dealing-seeds-once-for-ten-rounds), the servers' keys change together again.

### Not sending the encapsulation again

The first idea was to leave it out once a receipt showed that servers had it. That is unsafe. A receipt speaks for five servers, the entry
chooses which, and a restart forgets: the others would count as faulty for up to ten rounds, and after a power cut nobody could open
anything. Keeping chains on disk fixes only half of that.

But the bytes that matter are on the client's connection, and the entry is untrusted already. So the *connection* remembers, and the entry
forwards whole packets. A new connection starts with nothing on both sides. It saves 7,049 bytes in the average round, for 8 KB of an
entry's memory a connection.

### Hashes and signatures

| a fragment of 92 KB, µs | with assembly | without SHA instructions | plain Go |
| --- | ---: | ---: | ---: |
| SHA-256 | 64 | 241 | 454 |
| **BLAKE3, zeebo** | **38** | does not use them | 199 |
| BLAKE3, lukechampine | 45 | | |

The one we chose uses AVX2 and never AVX-512. It saves a server 1.3 core-seconds and a client 0.18 ms, for one line and one more library.
It has no assembly for ARM, where SHA-256 has instructions: there we expect a client to lose about 1 ms, and have not measured it.
In [a review](testing.md#the-cryptography), the library agreed with a second one at 825 lengths, up to that of the largest fragment.

| a header's signature | µs |
| --- | ---: |
| **the standard library** | **49** |
| curve25519-voi | 40 |
| the same, with a table kept for each key | 33 |
| the same, in batches of 7 / of 64 | 32 / 25 |

We kept the standard library. Batches would save 1.2 core-seconds, but need a queue, a second pass whenever one forgery spoils a batch, and the
cofactored equation everywhere, or a client could sign what only some servers accept. Our version of that library is from 2023.

### The rest of a client's round, with whole tables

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

## Step 3: dealing seeds once for ten rounds

**The problem.** With factored tables a client sent 5,745 bytes in a round with no new key. Its factors were 1,264 of those. Sealed seeds were 3,479,
and their hashes 672.

Roots bring that down to 2,257 bytes. We aimed at an average under 4 KB, and a client that keeps its
connection meets that. One that loses it in every tenth round does not.

Each figure is from one drill of 300 clients and 30 periods of 5 s. It is bytes up for each client and round, above TCP, handshakes included.

| | no dropouts | 10% dropouts |
| --- | ---: | ---: |
| before | 6,575 | 7,011 |
| roots, with the servers' keys replaced in turns as before | | 6,214 |
| **roots, with all keys replaced in one round** | **3,413** | **4,395** |

### Roots in place of seeds

The client deals a *root* to each pair, and hashes it forward each round. A seed is a hash of that round's root and a salt
([the protocol](../docs/protocol/submissions.md#seeds)). Only the packets changed. Seeds, their hashes, what a server writes down, repair and the audit are as they were.

**Servers keep no new state.** We already had the trick, [for encapsulations](#not-sending-the-encapsulation-again): the client's *connection*
remembers, and the entry forwards whole packets. So every server gets the roots again each round, and a restart, a wiped disk or a lost key costs what
it did before. The entry remembers 11.5 KB a connection, up from 8.

**A root ends with the first of the keys to which it was sealed.** Otherwise a stolen key would open rounds that do not name it. Any server holds 15 of the 21
roots, so any new key means a new dealing. While servers took turns, that was seven rounds in ten. So they now change keys together.

### What roots give up

- **All seven servers decapsulate in the same round,** and check every signature in it. By benchmarks that is about 8 core-seconds more for each, at 50,000 clients. Each paid that
  before too, but the other six were quick meanwhile.
- In other rounds a server spends 16 µs on a packet at step 5, against 5 before. That is 0.5 core-seconds a round.
- A copy of a client's memory opened its next rounds for its entry. It now does so for any server, because the header is enough. It opens no earlier round.
- Two liars who steal a third server's key need that server's packet from any one round of the ten, and not from each.
- A hostile server that changes its key in every round makes each client send about 6.9 KB, which is what it could do before.

### The round in which the keys change

We tried it first on one shared machine: 12,500 clients, a period of 15 s, and each server confined to two cores. That is the load on a core of 50,000 clients on four.
**The round aborted as stalled.** Receipts took 7.8 s at the median, against 0.8 s in other rounds, and clients made 30,000 uploads. Other work had raised the machine's load to 130 by then,
and the two servers that we looked at never got more than one of their two cores. So the run does not say what four free cores would do. It does show how a server that is too small will fail: in every tenth round.

So we ran `full` on separate machines, with 50,000 clients and four cores a server. No round aborted, and nobody missed one. A client sent **4.7 KB** a round, against 7.3 before.
In the round with new keys, receipts took 1.8 s at the median and 3.1 s for the slowest 1%. In the other rounds they took 0.9 s and at most 1.4 s. The workload has two servers faulty around then. That is one such
round, in one run. Our target when all is well is 1.5 s, and we expect every tenth round to miss it on four cores: the first round, whose keys are all new too, took 2.7 s.

### Options that were not built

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

### Two sound changes that were unsafe together

The first version bound a packet to no header, since the seeds' hashes seemed to do that. At the same time servers began to skip the signature of a header whose
packet opens on a known chain. Each change was sound alone. Together they let an entry flip any bit of a claim, and so convict an honest client or mark its post. A review of the design
found it, and so did the merge; it never reached the main branch. The *stamp* is the cure. It costs 112 bytes, and saves each server 52 µs a client.

### A client's CPU, with factored tables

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

The largest part is ten signatures, by keys that never change. [Tables for each key](#hashes-and-signatures) would save a third of that, and need a library other than Go's own.

## Erasing what has been used

Whoever seizes a client or a server must not be able to read its past rounds.

### The ratchet was not enough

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
middle of `Build` can move the stack and leave a copy, which the next section mends. Move to `runtime/secret` when it is no longer an experiment.

[The reading of the cryptography](testing.md#the-cryptography) then found four more ways in which whoever seizes a machine later could read further back than was claimed.
Each has a test in [the traps](traps.md) that fails without its fix. The tests show the secret or the branch that was left; the attacks were not run from end to end.

### The runtime copied seeds out of reach, and the test looked away

`TestTrapSeizedMemory` turned the collector off while it built submissions. We knew why, but the threat model did not say so, and a real client collects. With a
collector running throughout:

| `GODEBUG` | runs in which a seed or a used chain secret was found |
| --- | ---: |
| `clobberfree=1`, as it was | 19 of 100 |
| and `gcshrinkstackoff=1` | 5 of 100 |
| and `asyncpreemptoff=1` | 0 of 964 |

Shrinking a stack abandons the old one unwiped, and preempting by signal saves the vector registers. The client
now runs with all three, and the test with the collector on. One run in five fails without them, so the test is a weak guard of the last two.

A second reading found that nothing tested that the client really restarts itself with freed memory overwritten. A test does now.

### A server that was merely down opened its whole outage

The terms named each server's newest sealing key, however old. A server that is down, or that the network cuts off, neither replaces its key nor
erases it. Clients went on sealing 15 seeds to that key. Two hostile servers lack one seed, which is among the 15. With the packets that
they had carried, and that disk taken at any later time, they could read months of rounds. The claim was thirteen.

The terms now drop a key after 30 rounds. A working server's is named for about twelve; the rest is slack, so that a reboot or an upgrade costs nothing
more than before. The price: after a longer outage a server cannot hold submissions for two rounds, like one that has lost its disk. If two
others are down just then, those rounds abort as too few.

### Connections between servers outlived the sealing keys

Repairs carry seeds under TLS alone, on pooled connections that were kept for as long as both servers ran. Both ends hold such a connection's
keys, and they open all that it ever carried. The attacker need not wait for repairs: a hostile entry leaves one honest server out of a chosen client's forwards,
and that server fetches the missing pair's seed from another honest one. A recording of the network and either server's memory then gave that
client's every post since the connection was made.

Such connections are now closed within ten periods. Closing after each repair would have put a handshake into each batch, just when links are full.
Streams of forwards are not renewed, since their packets are sealed as well.

### Old outboxes, identities and sealing keys stayed in free blocks

The outbox is replaced every round, under a key that never changes, and an old one says which text went in which round. So undeleting files proved
authorship long after publication. `lock` left the unlocked identity behind in the same way, and a server its "erased" sealing keys.
All three are now overwritten once they are unlinked, for one more sync. Flash memory and copy-on-write file systems defeat that. Changing the key each round would not help,
since the old key would lie beside the old image. The threat model now says so.

## What four reviews found sound

[The reading of the cryptography](testing.md#the-cryptography) checked these, after step 2.

- **Sealing.** A packet's key depends on the header, which names the plaintext, so the zero nonce is safe even in a cloned machine. The server's cache is keyed by all that its value depends on, and is
  written only after the seeds check. Short packets depend on nothing secret. A server that copies another's public key gains nothing, since `info` names the server.
- **Labels.** Not all end in a zero byte, but among the inputs of one hash, or one key, none begins another. Identity and client keys sign TLS transcripts (64 spaces first),
  certificates (0x30 first) and labelled messages. Order keys sign the first two and length-prefixed votes, whose first byte would not fit either's length.
- **Randomness.** Words are drawn by rejection, key coefficients are exact nibbles, and cells are within 2⁻⁵² of uniform. The chance's draw and the nonce share no bits.
  `math/rand` sets only schedules and the order of peers.
- **Encodings** of headers, receipts, rounds, checkpoints, invitations and outboxes have one spelling each, and match the specification.
- **The passphrase lock.** Argon2id as RFC 9106 recommends, with the flag and salt authenticated, and random nonces far below their limit.

[The reading of the protocol code](testing.md#the-protocol-code) tried one attack on headers, which did not work.

- *Making a second header from an honest one,* to split the holders. The hash covers the signature, and Go accepts only one encoding of S.

[The reading of factored tables](testing.md#factored-tables) tried two.

| We tried to | What stops it |
| --- | --- |
| Forge a header where a server skips the signature | The packet's key is bound to the header's hash, and only the client has the chain. Without that binding an entry could flip bits of the claim. Nor may a client's number pass to another key while a sealing key lives |
| Recover the tag from a client | It is overwritten, with the summands. On processors without VAES the stream keys stay in freed memory, like the other AES keys that the threat model lists |

[The reading of the newest code](testing.md#the-newest-code) came after step 3, and found no attack on these.

| part | what was tried, by reading |
| --- | --- |
| Roots and chains | A key or nonce used twice after a crash, a restore or a clone: roots are never on disk, nonces are random, and seeds are salted and bound to the round. A root that outlives a key. A liar that posts another's sealing key, or a useless one. Sizes that depend on the post |
| The skipped signature | Planting a chain for a victim needs 15 roots, and two servers lack one. The stamp covers the whole header. The chain's name covers the federation. Nothing later checks a signature that was skipped, so a client cannot split the servers with a bad one |
| The blank certificate | Only the key in it is used, and the handshake proves that key |
