// Package audit tests, on shares, that a client selected one post's cells or none, and then moves
// its post to cells that nobody chose (docs/factored-tables.md, "The audit of factors").
//
// A server opens [Challenge.Claims], and then [Pending.Test], for each client. The
// claims are uniform whatever the post. An honest client's test is zero.
package audit

import (
	"github.com/lanternwall/lanternwall/internal/factored/bulk"
	"github.com/lanternwall/lanternwall/internal/factored/claim"
	"github.com/lanternwall/lanternwall/internal/factored/gf"
	"github.com/lanternwall/lanternwall/internal/factored/table"
)

const (
	// opened is the number of elements that are opened of each client's claim: one for each lane,
	// and one for each product.
	opened = table.AllLanes + claim.Products
	// ClaimsSize is their length.
	ClaimsSize = opened * gf.ElementSize
)

// A Challenge is what the audit's coin gives.
type Challenge struct {
	Alpha  gf.Element // never a cell's number
	Lambda [table.AllLanes]gf.Element
	Tau    [1 + claim.Triples]gf.Element // for x³, and for each triple
	Shifts []gf.Element                  // δ for each client, in the order of admission

	shape   *table.Shape
	lanes   [table.AllLanes][]gf.Element // λ/(α + p) for each cell p
	lambdas gf.Element                   // their sum
}

// NewChallenge returns the challenge that a key gives, for some number of clients.
func NewChallenge(key [32]byte, s *table.Shape, clients int) *Challenge {
	c := &Challenge{shape: s}
	elements := gf.Uniform(key, 1+len(c.Lambda)+len(c.Tau)+clients)
	c.Alpha, elements = elements[0]|1<<63, elements[1:]
	elements = elements[copy(c.Lambda[:], elements):]
	c.Shifts = elements[copy(c.Tau[:], elements):]

	// Invert the product of them all, and recover each inverse from that (Montgomery's trick).
	inverses, product := make([]gf.Element, max(s.Width, table.ChooserWidth)), gf.Element(1)
	for p := range inverses {
		inverses[p], product = product, product.Mul(c.Alpha^gf.Element(p))
	}
	product = product.Inv()
	for p := len(inverses) - 1; p >= 0; p-- {
		inverses[p], product = inverses[p].Mul(product), product.Mul(c.Alpha^gf.Element(p))
	}
	for lane, lambda := range c.Lambda {
		from, to := s.Lane(lane)
		for _, inverse := range inverses[:to-from] {
			c.lanes[lane] = append(c.lanes[lane], lambda.Mul(inverse))
		}
		c.lambdas ^= lambda
	}
	return c
}

// Values are a server's shares of a client's elements, and of two maps of its tag that are linear
// over bits.
type Values struct {
	Elements [claim.Elements]gf.Element
	Square   gf.Element
	Cells    [table.AllLanes]gf.Element // those that the tag names
}

// A Pending test is what a server keeps of a client until its claims are opened. It is secret.
type Pending struct {
	rest    gf.Element
	factors [opened]gf.Element // what each opened element is multiplied by
}

// Claims appends to b the share of a client's D_l and E_k, given the share of its selectors
// before any shift, and sets p.
func (c *Challenge) Claims(b []byte, p *Pending, v *Values, selectors []byte) []byte {
	e := &v.Elements
	var sum gf.Element
	for lane, factors := range c.lanes {
		from, to := c.shape.Lane(lane)
		a := bulk.Dot(factors, selectors[from:to])
		sum ^= a
		b = gf.Append(b, a^e[claim.N+lane])
	}
	p.rest = sum.Mul(c.Alpha) ^ c.lambdas.Scale(xorBytes(selectors[:c.shape.Width])) ^ e[claim.K]
	for k, tau := range c.Tau {
		p.rest ^= tau.Mul(e[claim.Cube+k]) // each c follows the cube
	}
	b = gf.Append(b, c.Tau[0].Mul(v.Square)^e[claim.M])
	for i, triple := range claim.TripleOf {
		b = gf.Append(b, c.Tau[1+triple].Mul(e[claim.B+i])^e[claim.M+1+i])
	}
	copy(p.factors[:], v.Cells[:])
	p.factors[table.AllLanes] = e[claim.X]
	copy(p.factors[table.AllLanes+1:], e[claim.A:])
	return b
}

// Test returns the share of an element that is zero for an honest client, given its opened claims.
func (p *Pending) Test(claims []byte) gf.Element {
	test := p.rest
	for i, factor := range p.factors {
		test ^= gf.At(claims, i).Mul(factor)
	}
	return test
}

// Tag appends to b the share of a client's shifted tag, and of its cube. The shift is
// added to all 64 bits. Otherwise colluders could make two tags equal, which would
// cancel and leave their texts in other people's cells.
func Tag(b []byte, x, square, cube, shift gf.Element) []byte {
	// (x + δ)³ = x³ + δ·(x² + δ·(x + δ))
	tag := x ^ shift
	return gf.Append(b, tag, cube^shift.Mul(square^shift.Mul(tag)))
}

// xorBytes adds up a whole number of elements' bytes.
func xorBytes(b []byte) byte {
	var w gf.Element
	for i := range len(b) / gf.ElementSize {
		w ^= gf.At(b, i)
	}
	w ^= w >> 32
	w ^= w >> 16
	return byte(w ^ w>>8)
}
