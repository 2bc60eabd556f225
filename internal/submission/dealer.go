package submission

import (
	"crypto/rand"
	"crypto/sha256"
	"slices"
)

// Roots are a client's secrets for several rounds, by pair. Each gives its pair's seed for
// one submission, and the root for the next.
type Roots [Pairs]ratchet

// A Dealer gives a client's submissions their seeds and packets (docs/protocol.md, "Seeds"). It
// deals a root to each pair, and ratchets each root one step for each submission. Meanwhile the
// packets differ only in their MACs, so the rest need not be uploaded again.
//
// The zero value is ready. A Dealer must never be written to disk: a new one costs a millisecond,
// and needs no server's consent.
type Dealer struct {
	chains      [Servers]chain
	sealedRoots [Servers][]byte // the packets less their MACs, which hold the roots of step 0
	roots       Roots           // for the next submission
	step        uint8
}

// Erase forgets all that was dealt.
func (k *Dealer) Erase() { *k = Dealer{} }

// startDraft starts the next submission.
func (k *Dealer) startDraft(federation [32]byte, round uint64, client uint32, previous Name, sealingKeys [Servers][]byte) *Draft {
	d := &Draft{Header: &Header{Federation: federation, Round: round, Client: client}}
	// When any chain ends, all roots end. If a root outlived a key to which it was sealed,
	// that key would open rounds that do not name it.
	ended := false
	for i, key := range sealingKeys {
		ended = k.chains[i].renew(d.Header.chainInfo(i+1), key) || ended
	}
	if ended {
		k.deal()
	}
	d.Roots, d.Header.Step = k.roots, k.step
	copy(d.Header.Salt[:], previous[:])
	d.Redraw()
	return d
}

// finish returns the submission that startDraft started. Afterwards the dealer cannot open that
// submission.
func (k *Dealer) finish(d *Draft) *Submission {
	sub, hash := &Submission{Header: d.Header, Body: d.Body}, d.Header.Hash()
	for i := range k.chains {
		c := &k.chains[i]
		sub.Packets[i] = slices.Concat(k.sealedRoots[i], c.secret.mac(hash))
		c.secret.advance(labelChainStep)
		c.step++
	}
	for pair := range k.roots {
		k.roots[pair].advance(labelRoot)
	}
	k.step++
	return sub
}

// deal generates new roots, and seals them to the servers.
func (k *Dealer) deal() {
	k.step = 0
	k.roots.generate()
	for i := range k.chains {
		k.sealedRoots[i] = k.chains[i].seal(&k.roots, i+1)
	}
}

func (r *Roots) generate() {
	for pair := range r {
		rand.Read(r[pair][:])
	}
}

// seed returns a pair's seed for this header, from its root at the header's step. A seed says
// nothing of its root, so what servers write down and serve for repair opens one round only.
func (h *Header) seed(pair Pair, root *ratchet) Seed {
	var buffer [128]byte
	defer clear(buffer[:])
	return sha256.Sum256(append(append(h.Bind(buffer[:0], labelSeed, int(pair)), h.Salt[:]...), root[:]...))
}
