package field

import (
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"
)

// The slow reference: math/big.

var bigQ = new(big.Int).SetUint64(Q)

func slow(op func(z, a, b *big.Int) *big.Int, a, b Element) Element {
	z := op(new(big.Int), new(big.Int).SetUint64(uint64(a)), new(big.Int).SetUint64(uint64(b)))
	return Element(z.Mod(z, bigQ).Uint64())
}

func slowAdd(a, b Element) Element { return slow((*big.Int).Add, a, b) }
func slowSub(a, b Element) Element { return slow((*big.Int).Sub, a, b) }
func slowMul(a, b Element) Element { return slow((*big.Int).Mul, a, b) }

// edges are the elements at which carries and borrows change. Random elements take
// some of those paths only once in 2^32 tries.
var edges = func() (v Vector) {
	halves := []uint64{0, 1, 2, 1 << 16, 1<<31 - 1, 1 << 31, 1<<32 - 2, 1<<32 - 1}
	for _, hi := range halves {
		for _, lo := range halves {
			if x := hi<<32 | lo; x < Q {
				v = append(v, Element(x))
			}
		}
	}
	return v
}()

// sample returns n elements, of which about half are edges.
func sample(rng *rand.Rand, n int) Vector {
	v := make(Vector, n)
	for i := range v {
		v[i] = Element(rng.Uint64N(Q))
		if rng.IntN(2) == 0 {
			v[i] = edges[rng.IntN(len(edges))]
		}
	}
	return v
}

func newRand() *rand.Rand { return rand.New(rand.NewPCG(1, 2)) }

func checkElements(t *testing.T, a, b Element) {
	t.Helper()
	got := Vector{Add(a, b), Sub(a, b), Mul(a, b), Neg(a), Mul(a, Inv(a))}
	want := Vector{slowAdd(a, b), slowSub(a, b), slowMul(a, b), slowSub(0, a), min(a, 1)}
	if !slices.Equal(got, want) {
		t.Fatalf("a = %#x, b = %#x: a+b, a−b, a·b, −a, a/a are %#x, want %#x", a, b, got, want)
	}
}

func checkVectors(t *testing.T, v, w Vector, c Element) {
	t.Helper()
	// An element after each result shows a write past its end.
	const guard = 12345
	n := len(v)
	result := func() Vector { return append(slices.Clone(v), guard) }
	sum, difference, scaled, products := result(), result(), result(), result()
	sum[:n].Add(w)
	difference[:n].Sub(w)
	scaled[:n].AddScaled(w, c)
	products[:n].AddProducts(v, w)
	var dot, value Element
	for i := range v {
		got := Vector{sum[i], difference[i], scaled[i], products[i]}
		want := Vector{slowAdd(v[i], w[i]), slowSub(v[i], w[i]), slowAdd(v[i], slowMul(w[i], c)),
			slowAdd(v[i], slowMul(v[i], w[i]))}
		if !slices.Equal(got, want) {
			t.Fatalf("element %d of %d: Add, Sub, AddScaled, AddProducts of %#x, %#x, %#x give %#x, want %#x", i, n,
				v[i], w[i], c, got, want)
		}
		dot = slowAdd(dot, slowMul(v[i], w[i]))
		value = slowAdd(slowMul(value, c), v[n-1-i])
	}
	if sum[n] != guard || difference[n] != guard || scaled[n] != guard || products[n] != guard {
		t.Fatalf("an operation on %d elements wrote past their end", n)
	}
	if got := Dot(v, w); got != dot {
		t.Fatalf("Dot of %d elements is %#x, want %#x", n, got, dot)
	}
	if got := Evaluate(v, c); got != value {
		t.Fatalf("Evaluate of %d elements at %#x is %#x, want %#x", n, c, got, value)
	}
}

func TestElements(t *testing.T) {
	elements := append(sample(newRand(), 100), edges...)
	for _, a := range elements {
		for _, b := range elements {
			checkElements(t, a, b)
		}
	}
}

func TestReduceTakesAnyInput(t *testing.T) {
	inputs := append(Vector{Q, Q + 1, 1<<64 - 2, 1<<64 - 1}, edges...)
	for _, hi := range inputs {
		for _, lo := range inputs {
			if got, want := reduce(uint64(hi), uint64(lo)), slowAdd(slowMul(hi, epsilon), lo); got != want {
				t.Fatalf("reduce(%#x, %#x) = %#x, want %#x", hi, lo, got, want)
			}
		}
	}
}

func TestVectors(t *testing.T) {
	rng := newRand()
	for n := range 70 {
		checkVectors(t, sample(rng, n), sample(rng, n), sample(rng, 1)[0])
	}
	for _, n := range []int{127, 128, 129, 255, 256, 257, 511, 512, 513, 1024, 11762} {
		checkVectors(t, sample(rng, n), sample(rng, n), Element(rng.Uint64N(Q)))
	}
	for _, a := range edges {
		checkVectors(t, slices.Repeat(Vector{a}, len(edges)), edges, a)
	}
}

func TestDotOfLargestElements(t *testing.T) {
	const n = 600_000
	for _, x := range []Element{Q - 1, Q - 2, 1<<52 - 1, 1<<63 - 1, Q - 1<<52} {
		v := slices.Repeat(Vector{x}, n)
		if got, want := Dot(v, v), slowMul(slowMul(x, x), n); got != want {
			t.Errorf("Dot of %d times %#x is %#x, want %#x", n, x, got, want)
		}
	}
}

func TestButterflies(t *testing.T) {
	rng := newRand()
	for n := range 70 {
		src, roots, dst, back := sample(rng, 2*n), sample(rng, n), sample(rng, 2*n), sample(rng, 2*n)
		for i := range roots {
			roots[i] = max(roots[i], 1)
		}
		Butterflies(dst, src, roots)
		for i, root := range roots {
			if y := slowMul(src[n+i], root); dst[2*i] != slowAdd(src[i], y) || dst[2*i+1] != slowSub(src[i], y) {
				t.Fatalf("butterfly %d of %d is wrong", i, n)
			}
		}
		InvertAll(roots)
		UndoButterflies(back, dst, roots)
		src.Add(src)
		if !slices.Equal(back, src) {
			t.Fatalf("%d butterflies were not undone", n)
		}
	}
}

func TestInvertAll(t *testing.T) {
	for _, v := range []Vector{nil, {0}, {5}, {0, 3, 0, 0, 7, 0}, sample(newRand(), 500)} {
		inverses := slices.Clone(v)
		InvertAll(inverses)
		for i, x := range v {
			if inverses[i] != Inv(x) {
				t.Fatalf("element %d: 1/%#x is %#x, want %#x", i, x, inverses[i], Inv(x))
			}
		}
	}
}

func TestUnequalLengthsPanic(t *testing.T) {
	long, short := make(Vector, 17), make(Vector, 16)
	for name, f := range map[string]func(){
		"Add":         func() { long.Add(short) },
		"Sub":         func() { long.Sub(short) },
		"AddScaled":   func() { short.AddScaled(long, 1) },
		"AddProducts": func() { long.AddProducts(long, short) },
		"Dot":         func() { Dot(short, long) },
	} {
		t.Run(name, func(t *testing.T) {
			defer func() {
				if recover() == nil {
					t.Error("no panic")
				}
			}()
			f()
		})
	}
}

func FuzzArithmetic(f *testing.F) {
	f.Add(uint64(Q-1), uint64(1<<32), uint64(1<<48), uint8(19))
	f.Fuzz(func(t *testing.T, a, b, c uint64, n uint8) {
		x, y, z := Element(a%Q), Element(b%Q), Element(c%Q)
		checkElements(t, x, y)
		checkVectors(t, slices.Repeat(Vector{x, y, z}, int(n%16)), slices.Repeat(Vector{y, y, x}, int(n%16)), z)
	})
}

// BenchmarkVector uses the length of a fragment at capacity 1,000.
func BenchmarkVector(b *testing.B) {
	const n = 11762
	v, w, stream := sample(newRand(), n), sample(newRand(), n), NewStream([32]byte{})
	for _, op := range []struct {
		name string
		run  func()
	}{
		{"Add", func() { v.Add(w) }},
		{"AddScaled", func() { v.AddScaled(w, Q-2) }},
		{"Dot", func() { v[0] = Dot(v, w) }},
		{"Evaluate", func() { v[0] = Evaluate(w, Q-2) }},
		{"RangeCheck", func() { _ = w.reduced() || b.Failed() }},
		{"Fill", func() { stream.Fill(v) }},
	} {
		b.Run(op.name, func(b *testing.B) {
			for b.Loop() {
				op.run()
			}
		})
	}
}
