package pad

import (
	"math/bits"

	"github.com/lanternwall/lanternwall/internal/field"
)

// A polynomial is an element of the ring, lowest coefficient first.
type polynomial [Degree]field.Word

// A spectrum is a polynomial's values at the roots of X^Degree + 1, where a
// product is taken word by word. Word i is the value at ψ^(2·rev(i)+1), for a
// primitive root ψ of order 2·Degree and rev reversing 12 bits. Spectra never leave
// this package, so neither ψ nor the order is part of the protocol.
type spectrum [Degree]field.Word

// roots[i] is ψ^rev(i), and inverseRoots[i] its inverse.
var roots, inverseRoots = func() (roots, inverses [Degree]field.Word) {
	psi := field.Pow(7, (field.Q-1)/(2*Degree)) // 7 generates the field's units
	power := field.Word(1)
	for i := range uint16(Degree) {
		roots[bits.Reverse16(i)>>4], power = power, field.Mul(power, psi)
	}
	inverses = roots
	field.InvertAll(inverses[:])
	return roots, inverses
}()

// transform turns p into its spectrum, in place (Cooley and Tukey).
func (p *polynomial) transform() *spectrum {
	for groups, half := 1, Degree/2; half > 0; groups, half = groups*2, half/2 {
		for g, root := range roots[groups : 2*groups] {
			low, high := p[2*g*half:][:half], p[(2*g+1)*half:][:half]
			for i, x := range low {
				y := field.Mul(high[i], root)
				low[i], high[i] = field.Add(x, y), field.Sub(x, y)
			}
		}
	}
	return (*spectrum)(p)
}

// invert turns s into its polynomial, in place (Gentleman and Sande).
func (s *spectrum) invert() *polynomial {
	for groups, half := Degree/2, 1; groups > 0; groups, half = groups/2, half*2 {
		for g, root := range inverseRoots[groups : 2*groups] {
			low, high := s[2*g*half:][:half], s[(2*g+1)*half:][:half]
			for i, x := range low {
				y := high[i]
				low[i], high[i] = field.Add(x, y), field.Mul(field.Sub(x, y), root)
			}
		}
	}
	scale := field.Inv(Degree)
	for i, x := range s {
		s[i] = field.Mul(x, scale)
	}
	return (*polynomial)(s)
}

// addProduct adds a·b to s.
func (s *spectrum) addProduct(a, b *spectrum) {
	field.Vector(s[:]).AddProducts(a[:], b[:])
}
