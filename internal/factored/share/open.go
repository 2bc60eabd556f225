package share

import (
	"bytes"
	"iter"
	"math/bits"
	"slices"

	"github.com/lanternwall/lanternwall/internal/factored/bulk"
	"github.com/lanternwall/lanternwall/internal/factored/gf"
	"github.com/lanternwall/lanternwall/internal/submission"
)

// Quorum is the number of servers that must agree. Three of any five are honest, and
// three points fix a quadratic.
const Quorum = 5

// Shares are a list of bytes from each server, or nil. The bytes at one place in the
// lists are points on a polynomial.
type Shares [submission.Servers][]byte

// Senders returns the servers whose lists are n bytes long.
func (p *Shares) Senders(n int) (servers []int) {
	for i, list := range p {
		if list != nil && len(list) == n {
			servers = append(servers, i+1)
		}
	}
	return servers
}

// At returns the values at server x of the polynomials of least degree through some servers'
// lists, which have one length.
func (p *Shares) At(through []int, x int) []byte {
	values := bulk.Zeros(len(p[through[0]-1]))
	p.add(values, 0, through, Lagrange(through, x))
	return values
}

// Fits reports whether the list of each of servers lies on the polynomials that the lists of the
// servers in through determine. All the lists have one length.
func (p *Shares) Fits(servers, through []int) bool {
	return !slices.ContainsFunc(servers, func(server int) bool { return !p.fits(server, p[server-1], through) })
}

func (p *Shares) fits(server int, list []byte, through []int) bool {
	factors, block := Lagrange(through, server), make([]byte, min(len(list), 16<<10)) // few enough bytes to stay in cache
	for from := 0; from < len(list); from += len(block) {
		want := block[:min(len(block), len(list)-from)]
		clear(want)
		p.add(want, from, through, factors)
		if !bytes.Equal(want, list[from:from+len(want)]) {
			return false
		}
	}
	return true
}

func (p *Shares) add(dst []byte, from int, servers []int, factors []byte) {
	lists := make([][]byte, 0, len(p))
	for _, server := range servers {
		lists = append(lists, p[server-1][from:])
	}
	bulk.AddWeighted(dst, lists, factors)
}

// Opened is a list of quadratics on which five servers' whole lists lie.
type Opened struct {
	Secrets []byte // their values at zero

	points Shares
	three  []int // of the five
}

// Open returns the n quadratics on which five servers' lists lie, or false if there are
// none. Three or four are never enough: two liars can put a wrong quadratic through any
// two honest points.
func Open(p Shares, n int) (*Opened, bool) {
	for five := range Choose(p.Senders(n), Quorum) {
		if p.Fits(five[3:], five[:3]) {
			o := &Opened{Secrets: p.At(five[:3], 0), three: five[:3]}
			for _, server := range o.three {
				o.points[server-1] = p[server-1]
			}
			return o, true
		}
	}
	return nil, false
}

// Agrees reports whether list is exactly what that server should have sent.
func (o *Opened) Agrees(server int, list []byte) bool {
	return len(list) == len(o.Secrets) && o.points.fits(server, list, o.three)
}

// Choose yields every list of n of some servers.
func Choose(servers []int, n int) iter.Seq[[]int] {
	return func(yield func([]int) bool) {
		for set := range uint(1) << len(servers) {
			if bits.OnesCount(set) != n {
				continue
			}
			var chosen []int
			for i, server := range servers {
				if set>>i&1 == 1 {
					chosen = append(chosen, server)
				}
			}
			if !yield(chosen) {
				return
			}
		}
	}
}

// Lagrange returns the factor of each server's point in the value at server x of the
// polynomial of least degree through them.
func Lagrange(servers []int, x int) []byte {
	factors := make([]byte, len(servers))
	for i, server := range servers {
		factors[i] = basis(server, servers, x)
	}
	return factors
}

// basis returns the value at server x of the polynomial of least degree that is 1 at own, and 0 at
// each other of the roots.
func basis(own int, roots []int, x int) byte {
	others := slices.DeleteFunc(slices.Clone(roots), func(root int) bool { return root == own })
	return gf.Mul(Vanishing(x, others...), gf.Inv(Vanishing(own, others...)))
}
