// Package audit tests, on shares, that a client selected one post's cells or none, and then moves
// its post to cells that nobody chose (docs/factored-tables.md, "The audit of factors").
//
// A server opens [Challenge.Claims], and then [Challenge.Test], for each client. The
// claims are uniform whatever the post. An honest client's test is zero.
package audit

import (
	"github.com/lanternwall/lanternwall/internal/factored/bulk"
	"github.com/lanternwall/lanternwall/internal/factored/claim"
	"github.com/lanternwall/lanternwall/internal/factored/gf"
	"github.com/lanternwall/lanternwall/internal/factored/share"
	"github.com/lanternwall/lanternwall/internal/factored/table"
)

// ClaimsSize is the length of what is opened of each client's claim: an element for each
// lane, and one for each product.
const ClaimsSize = (table.Lanes + claim.Products) * gf.ElementSize

// A Challenge is what the audit's coin gives.
type Challenge struct {
	Alpha  gf.Element // never a cell's number
	Lambda [table.Lanes]gf.Element
	Tau    [claim.Products]gf.Element
	Shifts []gf.Element // δ for each client, in the order of admission

	inverses []gf.Element // 1/(α + p) for each cell p of a lane
}

// NewChallenge returns the challenge that a key gives, for some number of clients.
func NewChallenge(key [32]byte, w table.Width, clients int) *Challenge {
	elements := gf.Uniform(key, 1+table.Lanes+claim.Products+clients)
	c := &Challenge{Alpha: elements[0] | 1<<63, inverses: make([]gf.Element, w)}
	elements = elements[1:]
	elements = elements[copy(c.Lambda[:], elements):]
	c.Shifts = elements[copy(c.Tau[:], elements):]

	// Invert the product of them all, and recover each inverse from that (Montgomery's trick).
	product := gf.Element(1)
	for p := range c.inverses {
		c.inverses[p], product = product, product.Mul(c.Alpha^gf.Element(p))
	}
	product = product.Inv()
	for p := len(c.inverses) - 1; p >= 0; p-- {
		c.inverses[p], product = c.inverses[p].Mul(product), product.Mul(c.Alpha^gf.Element(p))
	}
	return c
}

// Claims appends to b the share of a client's D_l and E_k, given the share of its selectors
// before any shift. It also returns the share of Σ λ_l·(α·A_l + s), which stays secret.
func (c *Challenge) Claims(b []byte, s *share.Share, selectors []byte) (_ []byte, laneSum gf.Element) {
	w := len(c.inverses)
	parity := xorBytes(selectors[:w])
	for lane, lambda := range c.Lambda {
		a := lambda.Mul(bulk.Dot(c.inverses, selectors[lane*w:][:w]))
		laneSum ^= a.Mul(c.Alpha) ^ lambda.Scale(parity)
		b = gf.Append(b, a^s.N[lane])
	}
	for k, tau := range c.Tau {
		_, v, _ := product(s, k)
		b = gf.Append(b, tau.Mul(v)^s.M[k])
	}
	return b, laneSum
}

// Test returns the share of an element that is zero for an honest client, given its opened
// claims and what [Challenge.Claims] kept secret.
func (c *Challenge) Test(s *share.Share, claims []byte, laneSum gf.Element) gf.Element {
	test := laneSum ^ s.K
	for lane, cell := range s.Cells {
		test ^= gf.At(claims, lane).Mul(cell)
	}
	for k, tau := range c.Tau {
		u, _, w := product(s, k)
		test ^= gf.At(claims, table.Lanes+k).Mul(u) ^ tau.Mul(w)
	}
	return test
}

// Tag appends to b the share of a client's shifted tag, and of its cube. The shift is
// added to all 64 bits. Otherwise colluders could make two tags equal, which would
// cancel and leave their texts in other people's cells.
func Tag(b []byte, s *share.Share, shift gf.Element) []byte {
	// (x + δ)³ = x³ + δ·(x² + δ·(x + δ))
	tag := s.X ^ shift
	return gf.Append(b, tag, s.Cube^shift.Mul(s.Square^shift.Mul(tag)))
}

// product returns the shares of the factors of a product, and of what the client says that the
// product is.
func product(s *share.Share, k int) (u, v, w gf.Element) {
	if k == 0 {
		return s.X, s.Square, s.Cube
	}
	return s.A[k-1], s.B[k-1], s.C[k-1]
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
