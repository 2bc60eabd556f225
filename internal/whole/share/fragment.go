package share

import (
	"maps"
	"slices"

	"github.com/lanternwall/lanternwall/internal/whole/field"
)

// FragmentLen returns the length of a fragment of a ciphertext of that many elements.
func FragmentLen(elements int) int { return (elements + 2) / 3 }

// Thirds cuts v, without copying, into parts of FragmentLen(len(v)) elements. A
// part that comes out short stands for one filled up with zeros.
func Thirds(v field.Vector) [3]field.Vector {
	n := FragmentLen(len(v))
	end := min(2*n, len(v))
	return [3]field.Vector{v[:n], v[n:end], v[end:]}
}

// Fragment sets dst, of FragmentLen(len(ciphertext)) elements, to server j's
// fragment c₀ + j·c₁ + j²·c₂, where c₀, c₁ and c₂ are the ciphertext's Thirds.
func Fragment(dst, ciphertext field.Vector, server int) {
	if len(dst) != FragmentLen(len(ciphertext)) {
		panic("share: fragment of the wrong length")
	}
	evaluate(dst, Thirds(ciphertext), server)
}

// evaluate sets dst to the values at a server of the quadratics with coefficients c.
func evaluate(dst field.Vector, c [3]field.Vector, server int) {
	j := field.Element(server)
	copy(dst, c[0])
	dst[:len(c[1])].AddScaled(c[1], j)
	dst[:len(c[2])].AddScaled(c[2], j*j)
}

// Rebuild returns a server's fragment, given the fragments of exactly three servers.
// Any three vectors of one length give some result, so the caller must have
// checked each of them against the client's header.
func Rebuild(three map[int]field.Vector, server int) field.Vector {
	if len(three) != 3 {
		panic("share: Rebuild needs exactly three fragments")
	}
	from := slices.Sorted(maps.Keys(three))
	fragment := make(field.Vector, len(three[from[0]]))
	for k, quadratic := range lagrange(from) {
		fragment.AddScaled(three[from[k]], at(quadratic, server))
	}
	return fragment
}

// lagrange returns, for each of the first three servers, the quadratic that is
// 1 there and 0 at the other two.
func lagrange(servers []int) [3][3]field.Element {
	a, b, c := servers[0], servers[1], servers[2]
	return [3][3]field.Element{basis(a, b, c), basis(b, a, c), basis(c, a, b)}
}
