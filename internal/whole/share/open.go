package share

import (
	"slices"

	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/whole/field"
)

// block is how many elements are compared at a time: few enough to stay in cache.
const block = 512

// Opened is a list of quadratics on which the whole vectors of five servers lie.
type Opened struct {
	// Coefficients[t][i] is the coefficient of degree t of quadratic i. For
	// fragments they are the thirds of the ciphertext.
	Coefficients [3]field.Vector
}

// Open returns the n quadratics on which at least five of the servers' vectors
// lie, at every element, or false if there are none. A vector that is nil or not of
// length n counts as absent.
//
// Three or four agreeing servers are never enough: two liars can put a wrong
// quadratic through any two honest points.
func Open(points [Servers]field.Vector, n int) (*Opened, bool) {
	var servers []int
	for i, v := range points {
		if v != nil && len(v) == n {
			servers = append(servers, i+1)
		}
	}
	// The servers left all agree on the elements before i, and so do any five of
	// them. One pass is thus enough, wherever the lies are.
	for i := 0; ; {
		if len(servers) < Quorum {
			return nil, false
		}
		if i = firstMismatch(&points, servers, i, n); i == n {
			break
		}
		servers = quorumAt(&points, servers, i)
	}
	var o Opened
	quadratics := lagrange(servers)
	for t := range o.Coefficients {
		o.Coefficients[t] = make(field.Vector, n)
		for k, quadratic := range quadratics {
			o.Coefficients[t].AddScaled(points[servers[k]-1], quadratic[t])
		}
	}
	return &o, true
}

// firstMismatch returns the first element from start on at which the servers' points
// are not all on one quadratic, or n if there is none.
func firstMismatch(points *[Servers]field.Vector, servers []int, start, n int) int {
	quadratics := lagrange(servers)
	var buffer [block]field.Element
	for ; start < n; start += block {
		end := min(start+block, n)
		first := n
		for _, server := range servers[3:] {
			want, got := field.Vector(buffer[:end-start]), points[server-1][start:end]
			clear(want)
			for k, quadratic := range quadratics {
				want.AddScaled(points[servers[k]-1][start:end], at(quadratic, server))
			}
			for i := range want {
				if want[i] != got[i] {
					first = min(first, start+i)
					break
				}
			}
		}
		if first < n {
			return first
		}
	}
	return n
}

// quorumAt returns all of the servers whose element i is on the quadratic that five
// of them share, or nil. There is at most one such quadratic, because two sets of
// five have three servers in common.
func quorumAt(points *[Servers]field.Vector, servers []int, i int) []int {
	for p := range submission.Pair(submission.Pairs) {
		// Guess that the liars are in p, and let three others fix the quadratic.
		others := slices.DeleteFunc(slices.Clone(servers), p.Has)
		var guess [3]field.Element
		for k, quadratic := range lagrange(others) {
			field.Vector(guess[:]).AddScaled(quadratic[:], points[others[k]-1][i])
		}
		agreeing := slices.DeleteFunc(slices.Clone(servers), func(server int) bool {
			return points[server-1][i] != at(guess, server)
		})
		if len(agreeing) >= Quorum {
			return agreeing
		}
	}
	return nil
}

// Secret returns the quadratics' values at zero. It is not a copy.
func (o *Opened) Secret() field.Vector { return o.Coefficients[0] }

// Agrees reports whether v is exactly what that server should have sent.
func (o *Opened) Agrees(server int, v field.Vector) bool {
	want := make(field.Vector, len(o.Secret()))
	evaluate(want, o.Coefficients, server)
	return slices.Equal(v, want)
}
