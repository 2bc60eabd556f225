// Package audit tests, on secret shares, that a sum of encrypted tables holds
// one well-formed item for each client in it (docs/whole-tables.md, "The audit").
//
// A well-formed lane has one non-zero cell p. Weigh cell p by 1/(α − p), for a random α, and the
// lane adds up to Z/(α − p), where Z is a random combination of the cell's elements. No other lane
// does, except by chance. Each client has shared p and the elements, and enough masks for the
// servers to turn those into shares of Z/(α − p) without learning p or the elements. Both sides are
// linear, so one test serves for any group of clients.
//
// The package computes one server's shares and verifies opened values. Package
// tally decides what is opened, and when.
package audit

import (
	"slices"

	"github.com/lanternwall/lanternwall/internal/whole/field"
	"github.com/lanternwall/lanternwall/internal/whole/pad"
	"github.com/lanternwall/lanternwall/internal/whole/share"
	"github.com/lanternwall/lanternwall/internal/whole/table"
	"github.com/lanternwall/lanternwall/internal/whole/upload"
)

const (
	products = upload.Products

	// BlindedElements is the number of elements opened for each client: τ·v + a for
	// each product, d for each lane, and Z + c.
	BlindedElements = products + table.Lanes + 1
	// TestElements is the number of elements opened for each group that is tested: Y,
	// and an element for each third of the ciphertext.
	TestElements = 1 + 3
)

// A ClaimShare is one server's share of one client's claim. It does not depend
// on the coin, so it can be made before the close.
type ClaimShare = upload.Claim

// AddCoins adds to a share of the coin the parts that these clients give.
func AddCoins(coin field.Vector, claims []ClaimShare) {
	for i := range claims {
		coin.Add(claims[i].Coin[:])
	}
}

// Blind sets dst to this server's share of BlindedElements elements for each claim.
// Every one is uniform whatever the post: a, ρ and c each hide one element, and no
// other opened element.
func (ch *Challenge) Blind(dst field.Vector, claims []ClaimShare) {
	for i := range claims {
		c := &claims[i]
		e, d, z := blinded(dst, i)
		_, v := c.Factors(ch.shape)
		for k := range e {
			e[k] = field.Add(field.Mul(ch.tau, v[k]), c.A[k])
		}
		for l := range d {
			d[l] = field.Sub(field.Mul(ch.alpha, c.Rho[l]), c.W[l])
		}
		// A cell is (1, x, x², text), and 1 is its own share.
		head := field.Vector{1, v[table.Lanes], c.W[table.Lanes]}
		*z = field.Add(field.Dot(ch.gamma[:len(head)], head), field.Dot(ch.gamma[len(head):], c.Text[:]))
		*z = field.Add(*z, c.C)
	}
}

// blinded names the parts of client i's blinded elements.
func blinded(v field.Vector, i int) (e, d field.Vector, z *field.Element) {
	v = v[i*BlindedElements:][:BlindedElements]
	return v[:products], v[products:][:table.Lanes], &v[BlindedElements-1]
}

// A Term is one client's part in the test of any group that includes it.
type Term struct {
	share           field.Element // of the weighted sum that the client's table has, if its claim is true
	zeroDenominator bool          // the client has a zero d, and fails whatever its table holds
}

// Terms returns the terms of a bucket's clients, given their opened blinded elements.
func (ch *Challenge) Terms(bucket int, claims []ClaimShare, opened field.Vector) []Term {
	terms := make([]Term, len(claims))
	inverses := make(field.Vector, 0, len(claims)*table.Lanes)
	for i := range claims {
		_, d, _ := blinded(opened, i)
		terms[i].zeroDenominator = slices.Contains(d, 0)
		inverses = append(inverses, d...)
	}
	field.InvertAll(inverses)
	nu := ch.nu(bucket, len(claims))

	for i := range claims {
		c := &claims[i]
		e, _, z := blinded(opened, i)
		// ρ·(Z + c) − ρ·c over ρ·(α − p) is Z/(α − p).
		var weights [table.Lanes]field.Element
		for l := range weights {
			weights[l] = field.Mul(field.Sub(field.Mul(c.Rho[l], *z), c.RhoC[l]), inverses[i*table.Lanes+l])
		}
		// u·(τ·v + a) − u·a − τ·w is zero if both claimed products are true.
		var errors [products]field.Element
		u, _ := c.Factors(ch.shape)
		for k := range errors {
			errors[k] = field.Sub(field.Mul(u[k], e[k]), field.Add(c.UA[k], field.Mul(ch.tau, c.W[k])))
		}
		terms[i].share = field.Add(field.Dot(ch.lambda, weights[:]), field.Dot(nu[i*products:][:products], errors[:]))
	}
	return terms
}

// Test sets dst to this server's share of the TestElements elements that test a
// group, from the sums of the group's key shares and fragments.
func (ch *Challenge) Test(dst field.Vector, terms []Term, key pad.Key, fragment field.Vector) {
	dst[0] = ch.rOfKey.Dot(key)
	for _, term := range terms {
		dst[0] = field.Add(dst[0], term.share)
	}
	for t, r := range share.Thirds(ch.r) {
		dst[1+t] = field.Dot(r, fragment[:len(r)])
	}
}

// Passes reports whether group number i passes, given an opened list of tests.
func Passes(terms []Term, opened *share.Opened, i int) bool {
	var ciphertext field.Element // ⟨r, ciphertext sum⟩
	for t, coefficients := range opened.Coefficients {
		ciphertext = field.Add(ciphertext, coefficients[i*TestElements+1+t])
	}
	zeroDenominator := slices.ContainsFunc(terms, func(t Term) bool { return t.zeroDenominator })
	return !zeroDenominator && opened.Secret()[i*TestElements] == ciphertext
}
