package reveal

import (
	"github.com/lanternwall/lanternwall/internal/factored/bulk"
	"github.com/lanternwall/lanternwall/internal/factored/gf"
	"github.com/lanternwall/lanternwall/internal/factored/share"
)

// FactorsSize is the length of what a check opens for each client.
const FactorsSize = 2 * gf.ElementSize

// A Check is a random linear map from a table to one element, the table's sketch. A check can
// verify only product shares that were fixed before its coin was opened: whoever knows the map can
// make an error that the map does not show.
type Check struct {
	R     []gf.Element // an element for each cell
	Gamma []gf.Element // an element for each byte of a cell
}

// NewCheck returns the check that a key gives, for a table of that many cells and rows.
func NewCheck(key [32]byte, cells, rows int) *Check {
	elements := gf.Uniform(key, cells+rows)
	return &Check{elements[:cells], elements[cells:]}
}

// A Triple is a server's share of a client's a, b and a·b. It is a Beaver triple, and may serve one
// check only. Used in two, it would show exactly who had no post.
type Triple struct{ A, B, C gf.Element }

// Factors appends to b the share of a client's ⟨r, selectors⟩ + a and ⟨γ, payload⟩ + b.
func (c *Check) Factors(b, selectors, payload []byte, t Triple) []byte {
	return gf.Append(b, bulk.Dot(c.R, selectors)^t.A, bulk.Dot(c.Gamma, payload)^t.B)
}

// Product returns the share of ⟨r, selectors⟩·⟨γ, payload⟩, given a client's opened factors.
// The sum of these over all participants is the true table's sketch. It is the only
// such sum that may be opened.
func (t Triple) Product(factors []byte) gf.Element {
	d, e := gf.At(factors, 0), gf.At(factors, 1)
	return d.Mul(e^t.B) ^ e.Mul(t.A) ^ t.C
}

// Sketch returns the sketch of a table, or of a product share.
func (c *Check) Sketch(table []byte) (sketch gf.Element) {
	for row, gamma := range c.Gamma {
		sketch ^= gamma.Mul(bulk.Dot(c.R, table[row*len(c.R):][:len(c.R)]))
	}
	return sketch
}

// Accept returns the table with this sketch, if any five of the product shares give such a table.
// The shares must all have been fixed before the check's coin was opened.
func (c *Check) Accept(shares *share.Shares, sketch gf.Element) (table []byte, ok bool) {
	servers := shares.Senders(len(c.R) * len(c.Gamma))
	if len(servers) < enoughShares {
		return nil, false
	}
	// Sketches are linear, so the sketches of any five shares give the sketch of their table.
	var sketches [len(shares)]gf.Element
	for _, server := range servers {
		sketches[server-1] = c.Sketch(shares[server-1])
	}
	for five := range share.Choose(servers, enoughShares) {
		var got gf.Element
		for i, factor := range share.Lagrange(five, 0) {
			got ^= sketches[five[i]-1].Scale(factor)
		}
		if got == sketch {
			return shares.At(five, 0), true
		}
	}
	return nil, false
}
