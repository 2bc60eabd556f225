package pad

import (
	"math/bits"
	"slices"

	"github.com/lanternwall/lanternwall/internal/whole/field"
)

// A polynomial is an element of the ring, lowest coefficient first.
type polynomial [Degree]field.Element

// An nttPolynomial is a polynomial in the NTT domain: its values at the roots of X^Degree + 1,
// where a product is taken element by element. Element i is the value at ψ^(2·rev(i)+1), for a
// primitive root ψ of order 2·Degree and rev reversing 12 bits. NTT values never leave this
// package, so neither ψ nor the order is part of the protocol.
type nttPolynomial [Degree]field.Element

// The transform is Cooley and Tukey's, in Pease's arrangement: every stage pairs
// element i with element i + Degree/2 and interleaves the results, so that all stages
// are the same loop over whole vectors. Stage k splits 2^k factors of
// X^Degree + 1, and element i then belongs to factor i mod 2^k.
const stages = 12

var roots, inverseRoots = func() (roots, inverses [stages]field.Vector) {
	psi := field.Pow(7, (field.Q-1)/(2*Degree)) // 7 generates the field's units
	var powers [Degree]field.Element            // ψ^rev(i)
	for i, power := uint16(0), field.Element(1); i < Degree; i++ {
		powers[bits.Reverse16(i)>>(16-stages)], power = power, field.Mul(power, psi)
	}
	inversePowers := powers
	field.InvertAll(inversePowers[:])
	for k := range stages {
		roots[k] = slices.Repeat(powers[1<<k:2<<k], Degree/2>>k)
		inverses[k] = slices.Repeat(inversePowers[1<<k:2<<k], Degree/2>>k)
	}
	return roots, inverses
}()

// transform turns p into its NTT, in place.
func (p *polynomial) transform() *nttPolynomial {
	var scratch [Degree]field.Element
	defer clear(scratch[:])
	for k := 0; k < stages; k += 2 {
		field.Butterflies(scratch[:], p[:], roots[k])
		field.Butterflies(p[:], scratch[:], roots[k+1])
	}
	return (*nttPolynomial)(p)
}

// invert turns s into Degree times its polynomial, in place.
func (s *nttPolynomial) invert() *polynomial {
	var scratch [Degree]field.Element
	defer clear(scratch[:])
	for k := stages - 1; k > 0; k -= 2 {
		field.UndoButterflies(scratch[:], s[:], inverseRoots[k])
		field.UndoButterflies(s[:], scratch[:], inverseRoots[k-1])
	}
	return (*polynomial)(s)
}

// addProduct adds a·b to s.
func (s *nttPolynomial) addProduct(a, b *nttPolynomial) {
	field.Vector(s[:]).AddProducts(a[:], b[:])
}
