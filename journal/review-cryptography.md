# A hostile reading of the cryptography

A reviewer who wrote none of the code read it against [the protocol](../docs/protocol.md), and redid the algebra, before opening this journal.
It was one short reading from inside the project. It is not the outside review that [the threat model](../docs/threat-model.md) asks for.

**The algebra held. Erasure did not.** We found nothing by which two servers learn more of a round than the protocol says. Four of the five
findings let whoever seizes a machine later read further back than was claimed.

## Findings

Each has a test in [the traps](traps.md) that fails without its fix. The tests show the secret or the branch that was left; the attacks were not run from end to end.

### 1. A server that was merely down opened its whole outage

The terms named each server's newest sealing key, however old. A server that is down, or that the network cuts off, neither replaces its key nor
erases it. Clients went on sealing 15 seeds to that key. Two hostile servers lack one seed, which is among the 15. With the packets that
they had carried, and that disk taken at any later time, they could read months of rounds. The claim was thirteen.

The terms now drop a key after 30 rounds. A working server's is named for about twelve; the rest is slack, so that a reboot or an upgrade costs nothing
more than before. The price: after a longer outage a server cannot hold submissions for two rounds, like one that has lost its disk. If two
others are down just then, those rounds abort as too few.

### 2. Connections between servers outlived the sealing keys

Repairs carry seeds under TLS alone, on pooled connections that were kept for as long as both servers ran. Both ends hold such a connection's
keys, and they open all that it ever carried. The attacker need not wait for repairs: a hostile entry leaves one honest server out of a chosen client's forwards,
and that server fetches the missing pair's seed from another honest one. A recording of the network and either server's memory then gave that
client's every post since the connection was made.

Such connections are now closed within ten periods. Closing after each repair would have put a handshake into each batch, just when links are full.
Streams of forwards are not renewed, since their packets are sealed as well.

### 3. The runtime copied seeds out of reach, and the test looked away

`TestTrapSeizedMemory` turned the collector off while it built submissions. [The journal](sealing.md) knew why, but the threat model did not say so, and a real client collects. With a
collector running throughout:

| `GODEBUG` | runs in which a seed or a used chain secret was found |
| --- | ---: |
| `clobberfree=1`, as it was | 19 of 100 |
| and `gcshrinkstackoff=1` | 5 of 100 |
| and `asyncpreemptoff=1` | 0 of 964 |

Shrinking a stack abandons the old one unwiped, and preempting by signal saves the vector registers. The client
now runs with all three, and the test with the collector on. One run in five fails without them, so the test is a weak guard of the last two.

### 4. Old outboxes, identities and sealing keys stayed in free blocks

The outbox is replaced every round, under a key that never changes, and an old one says which text went in which round. So undeleting files proved
authorship long after publication. `lock` left the unlocked identity behind in the same way, and a server its "erased" sealing keys.
All three are now overwritten once they are unlinked, for one more sync. Flash memory and copy-on-write file systems defeat that. Changing the key each round would not help,
since the old key would lie beside the old image. The threat model now says so.

### 5. The client's steps depended on its post

The specification allows no branch, address or length that depends on the entry. Packing a post joined two strings, which allocated only for a
long text, and then read at addresses that followed its length. The outbox branched freely. In all, nine blocks ran a different number of times with a post. The defence, a time of sending fixed in
advance, covers building only. Settling a record and reporting a receipt are followed at once by whatever the entry has queued behind them, and reporting started a
goroutine only if there was a post. We guess these differences at microseconds, and did not try to measure them over a network.

The outbox is now 64 fixed slots handled by masks, a post stays padded from there into the table, and events about no post are queued like the others.
That costs 0.13 ms a round against 1,000 posts, and a published text is now overwritten in the queue. In the amd64 code of `Take`, `Settle`, `Place`, `Add` and `Claim`
the conditional jumps come from loops, bounds and public values. One branch picks an event's kind. The page's own work cannot be hidden, and is in the threat model.

### Smaller

- The fingerprints are the weakest bound against grinding: 2⁹⁵ tries at capacity 1,000, and 2⁹⁰ at 7,000. A success spoils one round. That is enough, but was not stated.
- The specification's table of capacities had been run together into a paragraph.
- An enrolment did not prove possession of its key. [Another review](review-ordering.md) fixed that while we were reading.

## Checked, and found sound

- **Labels.** Not all end in a zero byte, but among the inputs of one hash, or one key, none begins another. Identity and client keys sign TLS transcripts (64 spaces first),
  certificates (0x30 first) and labelled messages. Order keys sign the first two and length-prefixed votes, whose first byte would not fit either's length.
- **Randomness.** Words are drawn by rejection, key coefficients are exact nibbles, and cells are within 2⁻⁵² of uniform. The chance's draw and the nonce share no bits.
  `math/rand` sets only schedules and the order of peers.
- **Soundness.** The four steps of the argument match `Blind`, `Terms` and `Test`. The spans that can be tested are fixed before the coin, so the search gives no
  second challenge. Words past the table's end are neither tested nor used. A zero d fails its own client and spoils no other's inverse.
- **Zero knowledge.** Every share that leaves a server is what the two hostile ones can compute, plus a known multiple of one unknown: their own pair's summand. So a whole
  opened quadratic says no more than its value at zero. Which spans fail, and who is convicted, follows from hostile clients' own errors, even if they copy an honest ciphertext.
  A test opened over one honest client is a function of its public ciphertext. Tags and solved texts are linear in the participants' sum, and twins stay closed.
- **The pad.** The unknown summand is uniform on 0 to 15. Its mean shifts the sample by a public vector. One s with many a is Ring-LWE with that many samples: 9 at capacity 1,000, and
  59 at most. Our own core-SVP calculation gave the same block size, 732, for the primal attack, and 731 (213 bits) for the plain dual. Linearising the 16-valued noise needs
  2¹⁴⁷ samples. Powers of two are roots of unity modulo q, so X⁴⁰⁹⁶ + 1 has factors such as X¹²⁸ − 8. We looked for a weak quotient among them and found
  none: an ideal of this ring has no vector much shorter than its norm allows, whatever q is. That is an argument on paper.
- **Sealing.** A packet's key depends on the header, which names the plaintext, so the zero nonce is safe even in a cloned machine. The server's cache is keyed by all that its value depends on, and is
  written only after the seeds check. Short packets depend on nothing secret. A server that copies another's public key gains nothing, since `info` names the server.
- **BLAKE3.** The library agreed with a second one at 825 lengths, up to that of the largest fragment.
- **Recycled vectors** hold only ciphertext, are wholly overwritten or cleared before use, and are handed over after their last reader. A peer cannot make a pool.
- **Field arithmetic.** The bounds in `reduce` and in the wide inner product hold. Every vector from outside is checked for length and range.
- **Encodings** of headers, receipts, rounds, checkpoints, invitations and outboxes have one spelling each, and match the specification.
- **The passphrase lock.** Argon2id as RFC 9106 recommends, with the flag and salt authenticated, and random nonces far below their limit.

Not examined: CometBFT, the ledger's snapshots, the standard library's own timing, and code compiled for other processors than amd64.

## A second reading

At 885edb9, after the client's rules had moved, by someone who had not read the above first. It found nothing new in labels, randomness, the order of openings, the
constant-time code or erasure, and no way to tell a post from none. It did not reach the assembly, measured timing, or the pad's estimate. It found three attacks on progress:

- **A liar could herd clients to itself.** A server asked for one late record stayed a helper for as long as it claimed to have more. By delivering each record first it
  made the client shun one honest entry after another. Helpers now go after two current records (885edb9).
- **Two liars could draw out a repair** ([straggler.md](straggler.md#the-fix-had-a-hole)).
- **With a third server down, two that stop reading fill the forward queues.** That is beyond the budget, and is now in the threat model.

Nothing tested that the client really restarts itself with freed memory overwritten. A test does now.
