package field

import "math/bits"

// A Vector is a list of words. Operations on two vectors panic unless their
// lengths are equal: lengths from outside are checked by Parse and Read.
type Vector []Word

// Add adds w to v.
func (v Vector) Add(w Vector) {
	sameLength(v, w)
	for i, x := range w {
		v[i] = Add(v[i], x)
	}
}

// Sub subtracts w from v.
func (v Vector) Sub(w Vector) {
	sameLength(v, w)
	for i, x := range w {
		v[i] = Sub(v[i], x)
	}
}

// AddScaled adds c·w to v.
func (v Vector) AddScaled(w Vector, c Word) {
	sameLength(v, w)
	for i, x := range w {
		v[i] = Add(v[i], Mul(x, c))
	}
}

// AddProducts adds a[i]·b[i] to each v[i].
func (v Vector) AddProducts(a, b Vector) {
	sameLength(v, a)
	sameLength(v, b)
	for i, x := range a {
		v[i] = Add(v[i], Mul(x, b[i]))
	}
}

// Dot returns the inner product of v and w.
func Dot(v, w Vector) Word {
	sameLength(v, w)
	// The products are summed as 192-bit integers and reduced once.
	var top, hi, lo uint64
	for i, x := range v {
		h, l := bits.Mul64(uint64(x), uint64(w[i]))
		var carry uint64
		lo, carry = bits.Add64(lo, l, 0)
		hi, carry = bits.Add64(hi, h, carry)
		top, _ = bits.Add64(top, 0, carry)
	}
	return reduce(uint64(reduce(top, hi)), lo)
}

// Evaluate returns v[0] + v[1]·x + v[2]·x² + …
func Evaluate(v Vector, x Word) Word {
	// Horner's rule over blocks, so that most of the work is in Dot.
	var powers [128]Word
	stride := Word(1)
	for i := range min(len(powers), len(v)) {
		powers[i], stride = stride, Mul(stride, x)
	}
	var sum Word
	for len(v) > 0 {
		start := (len(v) - 1) / len(powers) * len(powers)
		sum = Add(Mul(sum, stride), Dot(v[start:], powers[:len(v)-start]))
		v = v[:start]
	}
	return sum
}

// InvertAll replaces each word of v by its inverse, at the cost of one
// inversion and three products a word. Zeros stay zero and spoil no other word.
func InvertAll(v Vector) {
	before := make(Vector, len(v)) // the product of the non-zero words before each
	product := Word(1)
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
