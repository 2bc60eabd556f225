# The defence against bad clients

**Each client proves, on secret shares, that its table is well formed. The servers test those proofs a bucket at a time, before anything is opened.**
A bucket that fails is split in 16, twice, until the culprit is alone. So a malformed table costs nobody a round, and nothing is learnt of the other clients.

The proof adds 344 bytes to an upload, and costs a server about 12 µs a client. Finding one culprit among 50,000 takes 72 to 85 ms of CPU. Testing everyone would take 50 to 54 s.

This was the first decision, and most of the rest follows from it. The equation and the figures here are those of [whole tables](whole-tables.md).
[Factored tables](factored-tables.md) came later, and have an audit of their own.

- [The problem](#the-problem)
- [The options](#the-options)
- [Why proofs on shares](#why-proofs-on-shares)
- [What each challenge is for](#what-each-challenge-is-for)
- [How we know that it hides the post](#how-we-know-that-it-hides-the-post)
- [Finding the culprit](#finding-the-culprit)
- [What two reviews found sound](#what-two-reviews-found-sound)
- [What the defence does not do](#what-the-defence-does-not-do)

## The problem

Servers see only the sum of 50,000 encrypted tables. One client that sends noise turns the sum into noise, and one that packs
5,000 proper posts into its table makes the round overfull. Either is free, and hidden by the same encryption that protects a
source. With no trusted hardware to vouch for clients, the protocol itself has to find the sender, at far less cost than checking
everyone, and without learning anything about the others.

## The options

Only the last was built. The others were rejected on paper, and the costs given for them are as their authors report them, not ours.

| option | why not |
| --- | --- |
| Decrypt half the clients, then a quarter, until the bad one is alone | Each half that decrypts shows which posts came from it. An attacker could trigger the search in order to get that. |
| Blame rounds, as in Dissent: after a failure, clients show or prove what they sent | The round is already lost. All 50,000 must answer, and an honest client that has gone offline looks like the culprit. A post that is sent again hides only among those present both times. |
| A public proof from each client, as in Verdict, ACORN or Willow | Reported costs run from a fifth of a second to verify to more than a minute to prove. We have about 400 µs a client at a server, and 4 ms at a client. |
| Checks on the sum alone | A stuffed table is a perfectly good sum of posts. And a failed check names nobody. |
| **Proofs on secret shares, as in Prio, Poplar and Blinder, tested a bucket at a time** | Chosen. |

## Why proofs on shares

We already trust five servers of seven, and the key is already shared among them. That makes the expensive part of a proof, convincing
a stranger, unnecessary. The client shares a short claim (its cells, its text, and 17 products), and the servers check one linear equation between
the claim and the table. A linear check of a sum is the sum of the checks. So it can be made on the bucket sums that a server has
anyway, and nobody is looked at alone unless their bucket fails ([the search](#finding-the-culprit)).

The audit runs every round, before anything is decrypted. So a malformed table costs nobody a round or a retry, and the clients, who may be
gone by then, are asked nothing.

| at capacity 1,000 | measured |
| --- | --- |
| added to a client's upload of 288,269 bytes | 344 bytes |
| a client's work on seeds and claim, of 2.45 ms in all | 30 µs |
| a server's share of one claim, before the close | 10 µs |
| coin and claims of 50,000, after the close | 70 to 91 ms of CPU |
| testing their 200 buckets | 11 to 20 ms of CPU |
| what a server sends each peer for the claims | 4.8 MB |

An earlier throw-away model had put it at about 15 µs a client; the rows above come to about 12. They are from `BenchmarkClient` and
`BenchmarkServer` in `internal/submission` and the benchmarks of `internal/whole/tally`, on a busy machine that does SHA-256 at 1.4 GB/s.

The price is three more openings in a clean round, and five with a culprit, each a one-way trip between servers. The claims are also
the one message after the close that grows with the crowd, and a slow link between servers will be felt there first.

## What each challenge is for

The equation has many random weights, and it is tempting to drop some. For each we wrote the attack that it alone stops, took it out, and saw the
attack pass. The tests are the `TestTrap…` in `internal/whole/tally/attack_test.go`.

| taken out | what then passed | effect on the round |
| --- | --- | --- |
| γ₁, the count's weight, made 1 | a count of 2, behind a false ρ·c | no post came out |
| τ made 1 | a false x², behind a false u·a | a post counted but not recovered |
| the same ν for all clients | two false x² that cancel | the same, twice |
| every λ made 1 | a cell moved to another lane | no post came out |
| the rule that a zero d fails | a lane left empty | no post came out |

The last looks like a 2⁻⁶⁴ accident, and is not. ρ is a sum over 21 seeds that the client chooses, so a generalised birthday search (16 lists of about
2¹³ seeds) would give it ρ = 0 at will. We did not run that search: the test sets the shares to zero directly. For the same reason nothing may assume that a hostile
client's "random" words are random. Only the coin must be, and one honest client makes it so.

Changing one word at a time, in the claim or in the table, finds none of these, since each needs two changes that fit together.

## How we know that it hides the post

A sum decodes just as well if part of it was never masked, so working rounds are no evidence. Two tests take the view of two colluding servers, by
keeping the post and 20 seeds fixed and drawing only the seed that they lack:

- Every bit of the ciphertext, the claim and the opened values must vary. This failed, as it should, when we masked only the first block, left one
  seed out of the key, or set c to zero.
- The 59 words that they see of a claim must be an affine function of full rank of that seed's 59 words. That is exact, where the first is
  statistical. Using one mask twice gave rank 58.

## Finding the culprit

A failed bucket has up to 256 clients. Testing part of it means summing that part's key shares and fragments again, and each level of the
search is another exchange between servers that may be 150 ms apart. A binary search would read the least, but takes eight exchanges.

### What was measured

One server, 50,000 clients in 200 buckets of 250, capacity 1,000, with the other servers' shares recorded beforehand
(`go test ./internal/whole/tally -run '^$' -bench Find -cpu 1`, at 944b1cc). The figures are CPU time for the bucket tests and the search; the claims are needed
in every case and are left out. The machine was busy, and ranges are over two or three runs. To fit in memory the buckets repeat the same submissions, so
caches are kinder than in a real round.

| | CPU | submissions read again | exchanges |
| --- | --- | --- | --- |
| no culprit | 11 to 20 ms | 0 | 1 |
| one culprit, split in 16 and again | 72 to 85 ms | 266 | 3 |
| one culprit, its whole bucket one by one | 405 ms | 250 | 2 |
| 200 culprits in different buckets, split in 16 and again | 8.8 to 10.1 s | 53,200 | 3 |
| 200 culprits, their whole buckets one by one | 53 s | 50,000 | 2 |
| all 50,000 one by one | 50 to 54 s | 50,000 | 1 |

The rows for whole buckets are the same code with `fanOut = 256`, run once each.

So one culprit costs 0.15% of the CPU of testing everyone, and 0.53% of the reading. The first figure flatters us. `KeyShare` has a fixed cost of about 0.75 ms a
call, for applying 15 weights to a whole key, beside 40 µs a client, and testing one by one pays that 50,000 times. Code written for that purpose might
get down to about 0.1 ms a client (an estimate: 40 µs, and 70 µs for the test's inner products). Against that we would be at about 1.5%.

### The choice

Split in 16, twice. With a single culprit the flat search would finish slightly sooner on eight cores, since it saves a 75 ms trip for about 40 ms of work. But an
attacker picks the number of culprits, and at 200 the flat search takes twice a round's whole budget of 25 core-seconds.

Parts are ⌈n/16⌉ clients rather than 16, and a span of one that fails is convicted at once. Small buckets, which are the usual ones in a small federation,
therefore need one exchange less, or two.

### What is left

- 200 culprits took 1.3 to 3.7 s on eight cores, as the machine's load varied. They make 3 GB of garbage, though only one span's sums for each core are alive at a time.
- The worst case is a culprit in every group: 3,200 enrolled clients, each used up by it, make the servers test everyone. That is the last row, about 7 s on
  eight cores. Lowering the fixed cost of `KeyShare` is the way to shrink it.
- All the work between the close and the posts, with one culprit and 1,000 posts, is 0.18 to 0.26 s on one core. On eight it took 0.17 to 0.19 s, and 0.6 s of
  CPU. The machine was heavily overloaded then, and we have not found out how much of the poor gain is ours. Opening and peeling use one core.

## What two reviews found sound

[The reading of the cryptography](testing.md#the-cryptography) redid the algebra.

- **Soundness.** The four steps of the argument match `Blind`, `Terms` and `Test`. The spans that can be tested are fixed before the coin, so the search gives no
  second challenge. Words past the table's end are neither tested nor used. A zero d fails its own client and spoils no other's inverse.
- **Zero knowledge.** Every share that leaves a server is what the two hostile ones can compute, plus a known multiple of one unknown: their own pair's summand. So a whole
  opened quadratic says no more than its value at zero. Which spans fail, and who is convicted, follows from hostile clients' own errors, even if they copy an honest ciphertext.
  A test opened over one honest client is a function of its public ciphertext. Tags and solved texts are linear in the participants' sum, and twins stay closed.

[The reading of the protocol code](testing.md#the-protocol-code) tried two attacks on the search. Neither worked.

- *Swapping a holding during the search,* so that an honest server sums another set and is named. A holding with a fragment is replaced
  only by the admitted header, and fragments are dropped by the same goroutine that audits, afterwards.
- *Buckets of one,* to isolate a client or to use memory. An honest bucket's test opens only public numbers, and a block adds one short bucket.

## What the defence does not do

- It cannot blame a well-formed post. Three colluders can still jam cells of a whole table, and enough enrolled spammers can still overfill a round.
- It does not check that the text words are a text. Such an entry is counted, and dropped after opening.
- Two tables whose errors cancel exactly are convicted only if some test separates them. If none does, the sum is right.
- A convicted client's post is lost with its table. Only the servers know that the conviction was just: a reader has their five signatures, and
  no proof to check.
- Its error of 2⁻⁵² a test is small only because an attacker gets one try, and is excluded if it fails. In a round with no honest client the coin is
  known, and tries can be made off line.
- The argument in docs/protocol.md has had no outside review.
