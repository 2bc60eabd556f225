package gf

import (
	"encoding/hex"
	"math/rand/v2"
	"testing"
)

// slowMul multiplies bytes as polynomials, and divides by the modulus.
func slowMul(a, b byte) byte {
	product := 0
	for i := range 8 {
		if b>>i&1 == 1 {
			product ^= int(a) << i
		}
	}
	for i := 14; i >= 8; i-- {
		if product>>i&1 == 1 {
			product ^= 0x11d << (i - 8)
		}
	}
	return byte(product)
}

// slowElementMul does the same with polynomials of bytes.
func slowElementMul(a, b Element) Element {
	var product [15]byte
	for i := range 8 {
		for j := range 8 {
			product[i+j] ^= slowMul(byte(a>>(8*i)), byte(b>>(8*j)))
		}
	}
	for i := 14; i >= 8; i-- {
		lead := product[i]
		for j, c := range [9]byte{0: 9, 1: 1, 3: 1, 8: 1} {
			product[i-8+j] ^= slowMul(lead, c)
		}
	}
	return At(product[:], 0)
}

func TestEveryByte(t *testing.T) {
	for a := range 256 {
		for b := range 256 {
			if got, want := Mul(byte(a), byte(b)), slowMul(byte(a), byte(b)); got != want {
				t.Fatalf("%d·%d = %d, not %d", a, b, got, want)
			}
		}
		if a != 0 && Mul(byte(a), Inv(byte(a))) != 1 {
			t.Fatalf("%d has the wrong inverse", a)
		}
	}
}

func TestNibblesAreASubfield(t *testing.T) {
	omega := byte(1)
	for range 17 {
		omega = slowMul(omega, 2)
	}
	for n := range byte(16) {
		var want byte
		for bit := 3; bit >= 0; bit-- {
			want = slowMul(want, omega) ^ n>>bit&1
		}
		power := want
		for range 4 {
			power = slowMul(power, power)
		}
		if FromNibble(n) != want || FromNibble(n|0xf0) != want || power != want {
			t.Fatalf("nibble %d stands for %#x", n, FromNibble(n))
		}
	}
}

func checkProduct(t *testing.T, a, b Element) {
	want, wantScaled := slowElementMul(a, b), slowElementMul(a, b&255)
	for path := range paths() {
		if a.Mul(b) != want || a.Scale(byte(b)) != wantScaled {
			t.Fatalf("%s: %#x·%#x is wrong", path, a, b)
		}
	}
}

func FuzzMul(f *testing.F) {
	f.Add(^uint64(0), uint64(0x123456789abcdef1))
	f.Fuzz(func(t *testing.T, a, b uint64) { checkProduct(t, Element(a), Element(b)) })
}

func TestElementsAgainstTheSlowReference(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	elements := []Element{0, 1, 255, 256, 1 << 63, 0xff << 56, ^Element(0)}
	for range 150 {
		elements = append(elements, Element(random.Uint64()))
	}
	for _, a := range elements {
		for _, b := range elements {
			checkProduct(t, a, b)
		}
		if a != 0 && a.Mul(a.Inv()) != 1 {
			t.Fatalf("%#x has the wrong inverse", a)
		}
	}
}

// If Y^(256⁸) = Y, the modulus has no repeated factor, and each factor's degree divides
// 8. If it had more than one, each degree would divide 4, and Y^(256⁴) would be Y.
func TestTheModulusIsIrreducible(t *testing.T) {
	const y = Element(256)
	power := y
	for squarings := 1; squarings <= 64; squarings++ {
		if power = slowElementMul(power, power); (power == y) != (squarings == 64) {
			t.Fatalf("after %d squarings Y is %#x", squarings, power)
		}
	}
}

// These are AES-256 of the blocks 0 and 1 under the zero key, from the GCM specification's
// test cases 13 and 14.
func TestStream(t *testing.T) {
	const want = "dc95c078a2408989ad48a21492842087530f8afbc74536b9a963b4f1c4cb738b"
	if got := hex.EncodeToString(Append(nil, Uniform([32]byte{}, 4)...)); got != want {
		t.Fatal(got)
	}
}

func BenchmarkMul(b *testing.B) {
	for path := range paths() {
		b.Run(path, func(b *testing.B) {
			for w := Element(0x123456789abcdef1); b.Loop(); {
				w = w.Mul(w)
			}
		})
	}
}
