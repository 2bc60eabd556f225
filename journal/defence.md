# The defence against bad clients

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

## Why this one

We already trust five servers of seven, and the key is already shared among them. That makes the expensive part of a proof, convincing
a stranger, unnecessary. The client shares a short claim (its cells, its text, and 17 products), and the servers check one linear equation between
the claim and the table. A linear check of a sum is the sum of the checks. So it can be made on the bucket sums that a server has
anyway, and nobody is looked at alone unless their bucket fails ([search.md](search.md)).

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

## What it does not do

- It cannot blame a well-formed post. Three colluders can still jam cells, and enough enrolled spammers can still overfill a round.
- It does not check that the text words are a text. Such an entry is counted, and dropped after opening.
- Two tables whose errors cancel exactly are convicted only if some test separates them. If none does, the sum is right.
- A convicted client's post is lost with its table. Only the servers know that the conviction was just: a reader has their five signatures, and
  no proof to check.
- Its error of 2⁻⁵² a test is small only because an attacker gets one try, and is excluded if it fails. In a round with no honest client the coin is
  known, and tries can be made off line.
- The argument in docs/protocol.md has had no outside review.
