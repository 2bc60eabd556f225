package field

import "math/bits"

// A Vector is a list of elements. Operations on two vectors panic unless their
// lengths are equal: lengths from outside are checked by Parse.
type Vector []Element

// Add adds w to v.
func (v Vector) Add(w Vector) {
	sameLength(v, w)
	for i := addSIMD(v, w); i < len(v); i++ {
		v[i] = Add(v[i], w[i])
	}
}

// Sub subtracts w from v.
func (v Vector) Sub(w Vector) {
	sameLength(v, w)
	for i := subSIMD(v, w); i < len(v); i++ {
		v[i] = Sub(v[i], w[i])
	}
}

// AddScaled adds c·w to v.
func (v Vector) AddScaled(w Vector, c Element) {
	sameLength(v, w)
	for i := addScaledSIMD(v, w, c); i < len(v); i++ {
		v[i] = Add(v[i], Mul(w[i], c))
	}
}

// AddProducts adds a[i]·b[i] to each v[i].
func (v Vector) AddProducts(a, b Vector) {
	sameLength(v, a)
	sameLength(v, b)
	for i := addProductsSIMD(v, a, b); i < len(v); i++ {
		v[i] = Add(v[i], Mul(a[i], b[i]))
	}
}

// dotBlock is the most elements that dotSIMD takes: each adds up to three terms below
// 2^52 to one 64-bit sum.
const dotBlock = 1024

// Dot returns the inner product of v and w.
func Dot(v, w Vector) (sum Element) {
	sameLength(v, w)
	for len(v) > 0 {
		n := min(len(v), dotBlock)
		sum, v, w = Add(sum, dotShort(v[:n], w[:n])), v[n:], w[n:]
	}
	return sum
}

func dotShort(v, w Vector) Element {
	done, s0, s1, s2 := dotSIMD(v, w)
	// The other products are summed as 192-bit integers, and reduced once.
	var top, hi, lo, carry uint64
	for i := done; i < len(v); i++ {
		h, l := bits.Mul64(uint64(v[i]), uint64(w[i]))
		lo, carry = bits.Add64(lo, l, 0)
		hi, carry = bits.Add64(hi, h, carry)
		top, _ = bits.Add64(top, 0, carry)
	}
	// The three sums are below 3·2^62, and so are elements.
	wide := Add(Element(s0), Mul(1<<52, Add(Element(s1), Mul(1<<52, Element(s2)))))
	return Add(wide, reduce(uint64(reduce(top, hi)), lo))
}

// Evaluate returns v[0] + v[1]·x + v[2]·x² + …
func Evaluate(v Vector, x Element) (sum Element) {
	// Horner's rule over blocks, so that nearly all the work is in Dot.
	const block = 512
	powers := [block]Element{1}
	for n := 1; n < min(block, len(v)); n *= 2 {
		Vector(powers[n:2*n]).AddScaled(powers[:n], x)
		x = Mul(x, x) // ends as x^block, if there is more than one block
	}
	for len(v) > 0 {
		start := (len(v) - 1) / block * block
		sum = Add(Mul(sum, x), Dot(v[start:], powers[:len(v)-start]))
		v = v[:start]
	}
	return sum
}

// InvertAll replaces each element of v by its inverse, at the cost of one
// inversion and three products an element. Zeros stay zero and affect no other element.
func InvertAll(v Vector) {
	before := make(Vector, len(v)) // the product of the non-zero elements before each
	product := Element(1)
	for i, x := range v {
		before[i], product = product, Mul(product, x|isZero(x))
	}
	inverse := Inv(product)
	for i := len(v) - 1; i >= 0; i-- {
		zero := isZero(v[i])
		v[i], inverse = Mul(inverse, before[i])&(zero-1), Mul(inverse, v[i]|zero)
	}
}

func sameLength(v, w Vector) {
	if len(v) != len(w) {
		panic("field: vectors of different lengths")
	}
}
