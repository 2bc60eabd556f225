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
var planeWeights = [len(Planes{})]byte{subfield[1], subfield[2], subfield[4], subfield[8]}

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
	for i := range keys {
		for b := range p {
			if weights[i]>>b&1 == 1 {
				gf.AddStream(p[b], &keys[i])
			}
		}
	}
}

// AddBytes adds to dst the share of each byte.
func (p *Planes) AddBytes(dst []byte) {
	for b, plane := range p {
		bulk.AddScaled(dst, plane, planeWeights[b])
	}
}

// AddBits adds to dst the share of each bit, as a byte.
func (p *Planes) AddBits(dst []byte) { p.spread(dst, planeWeights) }

// AddNibbles adds to dst the share of each bit, as the low nibble of a byte if half is 0, and as the
// high one if it is 1.
func (p *Planes) AddNibbles(dst []byte, half int) {
	one := byte(1) << (4 * half)
	p.spread(dst, [...]byte{one, one << 1, one << 2, one << 3})
}

func (p *Planes) spread(dst []byte, weights [4]byte) {
	for b, plane := range p {
		bulk.AddBits(dst, plane, weights[b])
	}
}

// Shift sets p to q, with each bit moved from its place i to i XOR by. The length is a power of two.
func (p *Planes) Shift(q *Planes, by int) {
	within, across := &shiftedBits[by&7], by>>3
	for b, plane := range p {
		for i, bits := range q[b] {
			plane[i^across] = within[bits]
		}
	}
}

// shiftedBits has each byte after each shift below 8.
var shiftedBits = func() (shifted [8][256]byte) {
	for by := range shifted {
		for b := range 256 {
			for bit := range 8 {
				shifted[by][b] |= byte(b>>bit&1) << (bit ^ by)
			}
		}
	}
	return shifted
}()

// AddNibbleProducts is temporary.
func AddNibbleProducts(table, left, right []byte, n int) {
	columns := len(right) / (n / 2)
	wide := make([]byte, n*columns)
	for i := range n {
		for c, b := range right[i/2*columns:][:columns] {
			wide[i*columns+c] = subfield[b>>(i%2*4)&15]
		}
	}
	bulk.AddProducts(table, left, wide, n)
}
