package reveal

import (
	"slices"

	"github.com/lanternwall/lanternwall/internal/factored/bulk"
	"github.com/lanternwall/lanternwall/internal/factored/gf"
	"github.com/lanternwall/lanternwall/internal/factored/share"
)

// FactorsSize is the length of what a check opens of one product: its two factors, blinded.
const FactorsSize = 2 * gf.ElementSize

// A Check is a random linear map from a table to one element, the table's sketch. A check can
// verify only product shares that were fixed before its coin was opened: whoever knows the map can
// make an error that the map does not show.
//
// The table is one or more blocks, each with a row for each element of Gamma.
type Check struct {
	R     []gf.Element // an element for each cell of each block
	Gamma []gf.Element // an element for each byte of a cell
	Cells int          // in a block
}

// Product returns the share of the product of two factors, less a·b, given the shares of the masks
// a and b, and the factors that were opened under those masks. The masks may serve one check only.
// Used in two, they would show exactly who had no post.
func Product(blinded []byte, a, b gf.Element) gf.Element {
	d, e := gf.At(blinded, 0), gf.At(blinded, 1)
	return d.Mul(e^b) ^ e.Mul(a)
}

// Sketch returns the sketch of a table, or of a product share.
func (c *Check) Sketch(table []byte) (sketch gf.Element) {
	for r := range slices.Chunk(c.R, c.Cells) {
		for _, gamma := range c.Gamma {
			sketch ^= gamma.Mul(bulk.Dot(r, table[:c.Cells]))
			table = table[c.Cells:]
		}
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
