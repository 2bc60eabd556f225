package upload

import (
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/whole/field"
	"github.com/lanternwall/lanternwall/internal/whole/share"
	"github.com/lanternwall/lanternwall/internal/whole/table"
)

const (
	// Products is the number of products in a claim: one a lane, and x·x.
	Products = table.Lanes + 1
	// CoinElements is the length of a client's part of the coin.
	CoinElements = 4
	// ClaimElements is the number of elements that a client sends, masked, in its header.
	ClaimElements = table.TextElements + table.Lanes + 2*Products + table.Lanes

	// A seed gives freeElements elements that are used as they are, then the masks.
	freeElements = table.Lanes + Products + 1 + CoinElements
	seedElements = freeElements + ClaimElements
)

// A Claim is a client's declaration of what its table holds, with the random
// elements that let it be tested in secret; or it is a server's share of all that.
// The names are those of docs/whole-tables.md, "The claim".
type Claim struct {
	// These come from the seeds.
	Rho  [table.Lanes]field.Element // hides a cell; not zero
	A    [Products]field.Element    // hides the factor v of a product
	C    field.Element              // hides the contents of a cell
	Coin [CoinElements]field.Element

	// The client sends these masked, and they may be false.
	Text [table.TextElements]field.Element
	P    [table.Lanes]field.Element // the cells
	W    [Products]field.Element    // u·v
	UA   [Products]field.Element    // u·a
	RhoC [table.Lanes]field.Element // ρ·c
}

// Factors returns the factors of the six products: (ρ, p) for each lane, and
// then (x, x) for the tag. They are linear in the claim, so shares give shares.
func (c *Claim) Factors(shape table.Shape) (u, v [Products]field.Element) {
	copy(u[:], c.Rho[:])
	copy(v[:], c.P[:])
	x := field.Evaluate(c.P[:], field.Element(shape.Width+1))
	u[table.Lanes], v[table.Lanes] = x, x
	return u, v
}

// set fills the claim from seedElements elements, in the order of its fields.
func (c *Claim) set(v field.Vector) {
	v = v[copy(c.Rho[:], v):]
	v = v[copy(c.A[:], v):]
	c.C, v = v[0], v[1:]
	for _, part := range [][]field.Element{c.Coin[:], c.Text[:], c.P[:], c.W[:], c.UA[:], c.RhoC[:]} {
		v = v[copy(part, v):]
	}
}

// Claim sets the declaration's masked claim that the table holds item.
func (d *Draft) Claim(item table.Item) {
	var c Claim
	elements := d.sumSeedElements()
	c.set(elements)
	c.Text, c.P = item.Text, item.Cells
	u, v := c.Factors(d.Scheme.Shape)
	for k := range Products {
		c.W[k], c.UA[k] = field.Mul(u[k], v[k]), field.Mul(u[k], c.A[k])
	}
	for l := range table.Lanes {
		c.RhoC[l] = field.Mul(c.Rho[l], c.C)
	}
	masked := field.Vector(d.Declaration.Claim[:0])
	for _, part := range [][]field.Element{c.Text[:], c.P[:], c.W[:], c.UA[:], c.RhoC[:]} {
		masked = append(masked, part...)
	}
	masked.Sub(elements[freeElements:])
	clear(elements)
}

// ClaimShare returns a server's share of the claim in a header that has passed [Check].
func ClaimShare(server int, h submission.Held) (c Claim) {
	sum, elements := make(field.Vector, seedElements), make(field.Vector, seedElements)
	// A public element is its own share.
	copy(sum[freeElements:], field.Elements(h.Header.Claim[hashesSize:committedSize]))
	for i, pair := range submission.PairsOf(server) {
		field.NewStream(h.Header.Derive(labelElements, pair, &h.Seeds[i])).Fill(elements)
		sum.AddScaled(elements, share.Weight(pair, server))
	}
	c.set(sum)
	return c
}

// sumSeedElements returns the sum of the elements of all the seeds.
func (d *Draft) sumSeedElements() field.Vector {
	sum, elements := make(field.Vector, seedElements), make(field.Vector, seedElements)
	for pair := range d.Seeds {
		field.NewStream(d.Header.Derive(labelElements, submission.Pair(pair), &d.Seeds[pair])).Fill(elements)
		sum.Add(elements)
	}
	clear(elements)
	return sum
}
