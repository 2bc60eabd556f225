package reveal

import (
	"github.com/lanternwall/lanternwall/internal/factored/bulk"
	"github.com/lanternwall/lanternwall/internal/factored/gf"
	"github.com/lanternwall/lanternwall/internal/factored/share"
)

// FactorsSize is the length of what a check opens for each client.
const FactorsSize = 2 * gf.ElementSize

// A Check is a random way to boil a table down to one word, its fingerprint. It can
// judge only points that were fixed before its coin was opened: whoever knows it can
// make an error to which it is blind.
type Check struct {
	R     []gf.Element // a word for each cell
	Gamma []gf.Element // a word for each byte of a cell
}

// NewCheck returns the check that a key gives, for a table of that many cells and rows.
func NewCheck(key [32]byte, cells, rows int) *Check {
	words := gf.Uniform(key, cells+rows)
	return &Check{words[:cells], words[cells:]}
}

// A Triple is a server's share of a client's a, b and a·b. It may serve one check only.
// Opened under two, it would show exactly who had no post.
type Triple struct{ A, B, C gf.Element }

// Factors appends to b the share of a client's ⟨r, picks⟩ + a and ⟨γ, payload⟩ + b.
func (c *Check) Factors(b, picks, payload []byte, t Triple) []byte {
	return gf.Append(b, bulk.Dot(c.R, picks)^t.A, bulk.Dot(c.Gamma, payload)^t.B)
}

// Product returns the share of ⟨r, picks⟩·⟨γ, payload⟩, given a client's opened factors.
// The sum of these over all participants is the true table's fingerprint. It is the only
// such sum that may be opened.
func (t Triple) Product(factors []byte) gf.Element {
	d, e := gf.At(factors, 0), gf.At(factors, 1)
	return d.Mul(e^t.B) ^ e.Mul(t.A) ^ t.C
}

// Sketch returns the fingerprint of a table, or of a point.
func (c *Check) Sketch(table []byte) (fingerprint gf.Element) {
	for row, gamma := range c.Gamma {
		fingerprint ^= gamma.Mul(bulk.Dot(c.R, table[row*len(c.R):][:len(c.R)]))
	}
	return fingerprint
}

// Accept returns the table that has a fingerprint, if any five of the points give it.
// They must all have been fixed before the check's coin was opened.
func (c *Check) Accept(points *share.Shares, fingerprint gf.Element) (table []byte, ok bool) {
	servers := points.Senders(len(c.R) * len(c.Gamma))
	if len(servers) < enough {
		return nil, false
	}
	// Fingerprints are linear, so those of the points give that of any five's table.
	var prints [len(points)]gf.Element
	for _, server := range servers {
		prints[server-1] = c.Sketch(points[server-1])
	}
	for five := range share.Choose(servers, enough) {
		var got gf.Element
		for i, factor := range share.Lagrange(five, 0) {
			got ^= prints[five[i]-1].Scale(factor)
		}
		if got == fingerprint {
			return points.At(five, 0), true
		}
	}
	return nil, false
}
