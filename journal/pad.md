# The pad and its parameters

**The problem.** Servers must decrypt the sum of up to 50,000 tables and nothing else. A client pays for every byte, so
the ciphertext should be no larger than the table, and the key must be cheap to share. The audit compares a linear function
of the ciphertext with the same function of the pad, for equality, so pads must add up exactly.

## Options

Only the last was built. The others were set aside on paper, for these reasons.

| Pad | Why not, or why |
| --- | --- |
| Exponents in a curve group | Exact, but a scalar multiplication for every few words, tens of microseconds each, against 4 ms for 35,000 words. Sums come back only through discrete logarithms. Not post-quantum |
| Ring-LWR, or Ring-LWE with noise outside the key | Only nearly additive. The error of 50,000 clients costs 16 bits or more of every word, a third more upload. A hostile client can make its noise large, so it needs range proofs |
| AES-CTR for each of the 21 pairs, with no ring | Exact, simple, and rests on AES alone. But a server expands 15 streams of 64-bit words for each client: at the 17.6 µs that `Stream.Fill` takes for a third of a table, about 800 µs before adding anything up, where the budget for everything is 400 |
| **Ring-LWE with the noise inside the key** | Exact, with no growth and no range proofs. A server expands 4 bits a word instead of 64, and adds them as small integers: 32 µs a client, measured |

The ring is, in effect, a way to stretch 4 bits of AES into 64 bits of pad, with the stretching done once for a whole sum. With
AES on vector registers the ringless pad would be nearer than it looks: sixteen times our AES floor of 21.8 µs, less the
4,096 words of s, is about 310 µs. That is still ten times the cost, and it was not built.

## Parameters

The modulus is the table's, q = 2⁶⁴ − 2³² + 1, so there is one field throughout, and it has the roots of unity for a fast
product. Two colluding servers face one small key: secret and noise uniform on 0..15, a standard deviation of 4.61.

We estimated the primal attack by the usual condition σ·√β ≤ δ^(2β−d)·q^(m/d), with d = N + m + 1, at the best number m of
samples, and cost it at 2^(0.292β) classically and 2^(0.265β) on a quantum computer.

| Degree N | Block size β | Classical bits | Quantum bits |
| --- | --- | --- | --- |
| 2,048 | 281 | 82 | 74 |
| **4,096** | **732** | **214** | **194** |
| 8,192 | 1,765 | 515 | 468 |

2,048 is too weak. 8,192 buys nothing that ML-KEM-768, which seals the seeds, could match.

This is a rough estimate of one attack. The lattice estimator has not been run, and dual and hybrid attacks were not costed.
One s serves 9 ring samples at capacity 1,000 and 69 in the largest table. The primal attack wants about one, and the
algebraic attacks on bounded noise need on the order of N¹⁶/16! samples. An outside review should begin here.

## Smaller choices

- **0..15, not centred.** The shift is public, so an attacker can remove it and security is the same. Unsigned counters are simpler.
- **AES-256.** AES-128 would save 4 rounds of 14, about 6 µs a client, and would be by far the weakest part.
- **The public polynomials are drawn as coefficients,** not as spectra. That costs one transform each, once for a size of table,
  and keeps the root of unity and the order of the transform out of the protocol. The test vectors were made by a separate
  program with big integers and no transform at all.
- **Half-bytes in their natural order.** We expected to need an order chosen for vector registers in the protocol itself. It
  was enough to keep the *counters* in such an order, and to sort them out once for each sum.
- **Servers need not compute a pad for each bucket.** ⟨r, pad(k)⟩ = ⟨padᵀ(r), k⟩, and padᵀ(r) is the same for the whole round. A
  test then costs one inner product, about 10 µs, in place of a pad's 310.

## What is tested

`Pad` against the schoolbook product, word by word. Since a pad that covers only its first block still decrypts perfectly,
`TestEveryByteOfThePadVaries` looks at every byte. We tried two such faults, using a₁ for every block and leaving later blocks
with noise alone; the test failed on both, at words 4,096 and 4,097.
