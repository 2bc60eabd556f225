// Package pad is the key-homomorphic pad that hides a client's table
// (docs/whole-tables.md, "The pad").
//
// In the ring Z_Q[X]/(X^4096 + 1), with public uniform polynomials a₁, a₂, …,
// the pad of a key (s, e) is (a₁·s ‖ a₂·s ‖ …) + e. When s and e are small that
// is a Ring-LWE sample, and looks uniform. The noise e is part of the key, so the
// pad is exactly linear: the pad of a sum of keys is the sum of their pads, and
// the pad of a share of a key is a share of its pad.
//
// Nothing here branches on a key or uses one as an index. The standard library's
// AES does use look-up tables on processors without AES instructions, and under
// the build tag purego.
package pad

import (
	"crypto/sha256"
	"slices"
	"sync"

	"github.com/lanternwall/lanternwall/internal/whole/field"
)

// Degree is the degree of the ring, and the length of a key's S.
const Degree = 4096

// A Key is a key, a sum of keys, or one server's share of either. S has Degree
// elements, and E one for each element of the table.
type Key struct{ S, E field.Vector }

// NewKey returns the zero key for a table of that many elements.
func NewKey(elements int) Key {
	return Key{make(field.Vector, Degree), make(field.Vector, elements)}
}

// Add adds other to k.
func (k Key) Add(other Key) {
	k.S.Add(other.S)
	k.E.Add(other.E)
}

// Sub subtracts other from k.
func (k Key) Sub(other Key) {
	k.S.Sub(other.S)
	k.E.Sub(other.E)
}

// Dot returns the inner product of two keys. See Params.Transpose.
func (k Key) Dot(other Key) field.Element {
	return field.Add(field.Dot(k.S, other.S), field.Dot(k.E, other.E))
}

// Params are a federation's public polynomials for one size of table. They are
// never modified, so goroutines may share them.
type Params struct {
	elements int
	a        []nttPolynomial // divided by Degree, which each use of invert makes up for
}

type paramsID struct {
	federation [32]byte
	elements   int
}

// maxCached bounds the cache. Only two or three sizes are in use at a time.
const maxCached = 8

var cache = struct {
	sync.Mutex
	params map[paramsID]*Params
}{params: map[paramsID]*Params{}}

// For returns a federation's parameters for a table of that many elements.
func For(federation [32]byte, elements int) *Params {
	cache.Lock()
	defer cache.Unlock()
	id := paramsID{federation, elements}
	if cache.params[id] == nil {
		if len(cache.params) == maxCached {
			clear(cache.params)
		}
		cache.params[id] = derive(federation, elements)
	}
	return cache.params[id]
}

func derive(federation [32]byte, elements int) *Params {
	stream := field.NewStream(sha256.Sum256(append([]byte("lanternwall/v1 pad polynomials"), federation[:]...)))
	p := &Params{elements, make([]nttPolynomial, (elements+Degree-1)/Degree)}
	var a polynomial
	for i := range p.a {
		stream.Fill(a[:])
		field.Vector(p.a[i][:]).AddScaled(a.transform()[:], field.Inv(Degree))
	}
	return p
}

// Pad returns the pad of a key, as a new vector.
func (p *Params) Pad(k Key) field.Vector {
	return p.PadInPlace(Key{k.S, slices.Clone(k.E)})
}

// PadInPlace turns k.E into the pad of k, and returns it.
func (p *Params) PadInPlace(k Key) field.Vector {
	p.check(k.E)
	key := polynomial(k.S)
	defer clear(key[:])
	s := key.transform()
	var product nttPolynomial
	for i := range p.a {
		product.addProduct(&p.a[i], s)
		part := k.E[i*Degree : min((i+1)*Degree, p.elements)]
		part.Add(product.invert()[:len(part)])
		clear(product[:])
	}
	return k.E
}

// Transpose returns the t for which t.Dot(k) equals field.Dot(r, p.Pad(k)) for
// every key k. The audit uses it to test many keys without computing their pads.
func (p *Params) Transpose(r field.Vector) Key {
	p.check(r)
	// The transpose of multiplying by a(X) is multiplying by a(1/X), whose NTT is a's backwards.
	var sum nttPolynomial
	for i, a := range p.a {
		slices.Reverse(a[:])
		var part polynomial
		copy(part[:], r[i*Degree:])
		sum.addProduct(&a, part.transform())
	}
	return Key{sum.invert()[:], slices.Clone(r)}
}

func (p *Params) check(v field.Vector) {
	if len(v) != p.elements {
		panic("pad: vector for another size of table")
	}
}
