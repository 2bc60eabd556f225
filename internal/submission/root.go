package submission

import (
	"crypto/rand"
	"crypto/subtle"

	"github.com/lanternwall/lanternwall/internal/sys/coder"
)

// A Root is a client's secret for one pair of servers, at one round. Its values at later rounds
// follow from it, and those at earlier rounds do not.
type Root [32]byte

// Roots are all of a client's roots at one round, by pair.
type Roots [Pairs]Root

// ServerRoots are the roots that one server knows, at one round, in the order of [PairsOf].
type ServerRoots [heldPairs]Root

// RootsSize is the length of a server's roots, one after another.
const RootsSize = heldPairs * len(Root{})

// Step overwrites the roots with those of so many rounds later.
func (r *Roots) Step(rounds uint64) { step(r[:], rounds) }

// Step overwrites the roots with those of so many rounds later.
func (r *ServerRoots) Step(rounds uint64) { step(r[:], rounds) }

func step(roots []Root, rounds uint64) {
	if rounds == 0 {
		return
	}
	stepChains(roots, rounds)
}

// stepRow steps some roots side by side.
func stepRow(roots []Root, rounds uint64) {
	var row hashRow
	for i := range roots {
		row.add([]byte(labelRoot), &roots[i])
	}
	for range rounds {
		row.hash()
	}
	for i := range roots {
		roots[i] = *row.tail(i)
	}
}

func (r *Roots) generate() {
	for pair := range r {
		rand.Read(r[pair][:])
	}
}

// Of returns the roots that a server is dealt.
func (r *Roots) Of(server int) (held ServerRoots) {
	for i, pair := range &pairsOf[server-1] {
		held[i] = r[pair]
	}
	return held
}

// Append appends the roots to b, one after another.
func (r *ServerRoots) Append(b []byte) []byte {
	for i := range r {
		b = append(b, r[i][:]...)
	}
	return b
}

// Set is the inverse of [ServerRoots.Append].
func (r *ServerRoots) Set(b *[RootsSize]byte) {
	for i := range r {
		r[i] = Root(b[i*len(Root{}):])
	}
}

// Serialize reads or writes the roots.
func (r *ServerRoots) Serialize(c *coder.Coder) {
	for i := range r {
		c.Fixed(r[i][:])
	}
}

func (r *Root) equal(other *Root) bool { return subtle.ConstantTimeCompare(r[:], other[:]) == 1 }
