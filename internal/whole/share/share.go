// Package share spreads values over seven servers as points on quadratics, and
// opens them again when up to two servers lie.
//
// Secrets are dealt as one summand for each pair of servers, which a server turns into its point
// with Weight. Ciphertexts, which are not secret, are cut into fragments. Open recovers either. See
// docs/whole-tables.md, "Shares", "Fragments" and "Open".
//
// Servers are numbered 1 to 7, and arrays of seven are indexed by server−1.
package share

import (
	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/whole/field"
)

const (
	// Servers is the size of a federation.
	Servers = federation.Size
	// Quorum is the number of servers that must agree. Three of any five are
	// honest, and three points fix a quadratic.
	Quorum = federation.Quorum
)

var weights = func() (weights [submission.Pairs][Servers]field.Element) {
	for p := range submission.Pair(submission.Pairs) {
		a, b := p.Servers()
		for j := 1; j <= Servers; j++ {
			weights[p][j-1] = at(basis(0, a, b), j)
		}
	}
	return weights
}()

// Weight returns the value at server of the quadratic that is 1 at zero and
// vanishes on the pair. A server's point for the secret Σ v_p is
// Σ Weight(p, server)·v_p, in which the summands that it lacks have weight zero.
func Weight(p submission.Pair, server int) field.Element { return weights[p][server-1] }

// basis returns the coefficients of the quadratic that is 1 at x, and 0 at a and b.
func basis(x, a, b int) [3]field.Element {
	X, A, B := field.Element(x), field.Element(a), field.Element(b)
	scale := field.Inv(field.Mul(field.Sub(X, A), field.Sub(X, B)))
	return [3]field.Element{field.Mul(scale, A*B), field.Mul(scale, field.Neg(A+B)), scale}
}

// at returns the value of a quadratic at a server.
func at(quadratic [3]field.Element, server int) field.Element {
	j := field.Element(server)
	return field.Add(quadratic[0], field.Mul(j, field.Add(quadratic[1], field.Mul(j, quadratic[2]))))
}
