// Package gf is the arithmetic of factored tables (docs/factored-tables.md, "Bytes and field elements"). A byte is
// in GF(2⁸), and an [Element] is in GF(2⁶⁴). In both, addition is XOR.
//
// Nothing here branches on a value or uses one as an address, so a client may use
// it on its secrets.
package gf

import "encoding/binary"

// ElementSize is the length of an element's encoding.
const ElementSize = 8

// An Element is eight bytes, lowest first: a polynomial in Y whose coefficients are
// bytes, modulo Y⁸ + Y³ + Y + 9. An element below 256 is the byte of that value.
type Element uint64

// Mul returns the product of two bytes, modulo x⁸ + x⁴ + x³ + x² + 1.
func Mul(a, b byte) byte { return byte(Element(a).Scale(b)) }

// Inv returns the inverse of a byte, or zero for zero.
func Inv(a byte) byte {
	inverse := byte(1)
	for range 7 { // a²⁵⁴ = a²·a⁴···a¹²⁸
		a = Mul(a, a)
		inverse = Mul(inverse, a)
	}
	return inverse
}

// FromNibble returns the byte that the low four bits of n stand for: Σ bit_b(n)·ωᵇ, where
// ω = x¹⁷. These sixteen bytes are the subfield GF(2⁴).
func FromNibble(n byte) byte { return -(n&1)&0x01 ^ -(n>>1&1)&0x98 ^ -(n>>2&1)&0x4e ^ -(n>>3&1)&0x0a }

// double multiplies each of the eight bytes by x.
func (a Element) double() Element {
	const top = 0x8080808080808080
	return (a&^top)<<1 ^ (a&top)>>7*0x1d
}

// Scale returns the product of an element and a byte.
func (a Element) Scale(c byte) (product Element) {
	for bit := range 8 {
		product ^= a & -Element(c>>bit&1)
		a = a.double()
	}
	return product
}

// Mul returns the product of two elements.
func (a Element) Mul(b Element) Element {
	low, high := convolve(a, b)
	// Y⁸ = Y³ + Y + 9. High has degree 6, so only Y³·high passes Y⁷, by two
	// bytes, and those need no further reduction.
	high ^= high >> 40
	return low ^ high<<24 ^ high<<8 ^ high.double().double().double() ^ high
}

// convolvePlain returns the product of two polynomials in Y, which has degree 14, as two halves.
func convolvePlain(a, b Element) (low, high Element) {
	// Bit i of b's byte k adds a·xⁱ·Yᵏ.
	for range 8 {
		a0, a1, a2, a3 := a&-(b&1), a&-(b>>8&1), a&-(b>>16&1), a&-(b>>24&1)
		a4, a5, a6, a7 := a&-(b>>32&1), a&-(b>>40&1), a&-(b>>48&1), a&-(b>>56&1)
		low ^= a0 ^ a1<<8 ^ a2<<16 ^ a3<<24 ^ a4<<32 ^ a5<<40 ^ a6<<48 ^ a7<<56
		high ^= a1>>56 ^ a2>>48 ^ a3>>40 ^ a4>>32 ^ a5>>24 ^ a6>>16 ^ a7>>8
		a, b = a.double(), b>>1
	}
	return low, high
}

// Square returns a². Squaring is linear over bits: (a + b)² = a² + b².
func (a Element) Square() Element { return a.Mul(a) }

// Cube returns a³.
func (a Element) Cube() Element { return a.Mul(a).Mul(a) }

// Inv returns the inverse of an element, or zero for zero.
func (a Element) Inv() Element {
	inverse := Element(1)
	for range 63 {
		a = a.Square()
		inverse = inverse.Mul(a)
	}
	return inverse
}

// Append appends the encodings of some elements to b.
func Append(b []byte, elements ...Element) []byte {
	for _, w := range elements {
		b = binary.LittleEndian.AppendUint64(b, uint64(w))
	}
	return b
}

// At returns element i of an encoded list.
func At(b []byte, i int) Element { return Element(binary.LittleEndian.Uint64(b[i*ElementSize:])) }

// Read fills elements from the start of b, and returns the rest of b.
func Read(elements []Element, b []byte) []byte {
	for i := range elements {
		elements[i] = At(b, i)
	}
	return b[len(elements)*ElementSize:]
}
