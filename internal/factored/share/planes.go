package share

import (
	"crypto/subtle"

	"github.com/lanternwall/lanternwall/internal/factored/bulk"
	"github.com/lanternwall/lanternwall/internal/factored/gf"
)

// Planes are a share before its weights are applied. Plane b is the sum of the summands whose
// weights have bit b in their nibbles, and plane 0 has the public part too. So a map that is linear
// over bits is applied to four planes, and not to sixteen parts. All four have one length.
type Planes [4][]byte

// planeWeights has what each plane is multiplied by.
var planeWeights = [len(Planes{})]byte{gf.FromNibble(1), gf.FromNibble(2), gf.FromNibble(4), gf.FromNibble(8)}

// NewPlanes returns the planes of n zeros.
func NewPlanes(n int) (p Planes) {
	for b := range p {
		p[b] = make([]byte, n)
	}
	return p
}

// Cut returns n bytes of p, without copying.
func (p *Planes) Cut(from, n int) Planes {
	return Planes{p[0][from:][:n], p[1][from:][:n], p[2][from:][:n], p[3][from:][:n]}
}

// Clear sets p to zero.
func (p *Planes) Clear() {
	for _, plane := range p {
		clear(plane)
	}
}

// Add adds q to p.
func (p *Planes) Add(q *Planes) {
	for b, plane := range p {
		subtle.XORBytes(plane, plane, q[b])
	}
}

// AddStreams adds to p the streams of some keys, each with its weight.
func (p *Planes) AddStreams(keys *Keys, weights *Weights) {
	gf.AddStreams(p.lists(), (*[15][32]byte)(keys), (*[15]byte)(weights))
}

// AddBytes adds to dst the share of each byte.
func (p *Planes) AddBytes(dst []byte) { bulk.AddWeighted(dst, p[:], planeWeights[:]) }

// AddBits adds to dst the share of each bit, as a byte.
func (p *Planes) AddBits(dst []byte) { bulk.Spread(dst, p.lists(), planeWeights) }

// AddNibbles adds to dst the share of each bit, as the low nibble of a byte if half is 0, and as the
// high one if it is 1.
func (p *Planes) AddNibbles(dst []byte, half int) {
	one := byte(1) << (4 * half)
	bulk.Spread(dst, p.lists(), [...]byte{one, one << 1, one << 2, one << 3})
}

// Shift sets p to q, with each bit moved from its place i to i XOR by. The length is a power of two.
func (p *Planes) Shift(q *Planes, by int) {
	for b, plane := range p {
		bulk.ShiftBits(plane, q[b], by)
	}
}

func (p *Planes) lists() *[4][]byte { return (*[4][]byte)(p) }
