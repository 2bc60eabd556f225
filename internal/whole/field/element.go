// Package field is arithmetic modulo the prime Q = 2^64 − 2^32 + 1, on single
// elements and on vectors of them (docs/whole-tables.md, "Field elements").
//
// Nothing here branches on an element's value or uses it as an index, except to
// reject it: Parse refuses elements that are not below Q, and a Stream
// skips them.
//
// The loops over vectors use AVX-512 where the processor has it. The build tag
// purego leaves the assembly out.
package field

import "math/bits"

// Q is the order of the field.
const Q = 1<<64 - 1<<32 + 1

// epsilon is 2^64 mod Q: what a carry out of 64 bits is worth. Also 2^96 ≡ −1.
const epsilon = 1<<32 - 1

// An Element is a field element. It is always below Q.
type Element uint64

// Add returns a + b.
func Add(a, b Element) Element {
	// Sub is also right for the subtrahend Q, which b = 0 gives.
	return Sub(a, Q-b)
}

// Sub returns a − b.
func Sub(a, b Element) Element {
	d, borrow := bits.Sub64(uint64(a), uint64(b), 0)
	return Element(d - uint64(uint32(-borrow))) // −epsilon is +Q in 64 bits
}

// Neg returns −a.
func Neg(a Element) Element { return Sub(0, a) }

// Mul returns a·b.
func Mul(a, b Element) Element {
	return reduce(bits.Mul64(uint64(a), uint64(b)))
}

// reduce returns hi·2^64 + lo mod Q, for any hi and lo.
func reduce(hi, lo uint64) Element {
	// With hi = h₁·2^32 + h₀ the value is lo − h₁ + h₀·epsilon. The first
	// difference fits 64 bits and h₀·epsilon ≤ Q − 2^32, so the sum is below
	// 2Q: subtracting its negative borrows exactly when the sum is below Q.
	return Sub(Sub(Element(lo), Element(hi>>32)), Element(Q-uint64(uint32(hi))*epsilon))
}

// Pow returns a^n. Its time depends on n, but not on a.
func Pow(a Element, n uint64) Element {
	result := Element(1)
	for ; n > 0; n >>= 1 {
		if n&1 == 1 {
			result = Mul(result, a)
		}
		a = Mul(a, a)
	}
	return result
}

// Inv returns 1/a, or zero if a is zero.
func Inv(a Element) Element { return Pow(a, Q-2) }

// isZero returns 1 if a is zero, and 0 otherwise.
func isZero(a Element) Element {
	_, borrow := bits.Sub64(uint64(a), 1, 0)
	return Element(borrow)
}
