package bulk

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lanternwall/lanternwall/internal/factored/gf"
)

var random = rand.NewChaCha8([32]byte{})

func noise(n int) []byte {
	b := make([]byte, n)
	random.Read(b)
	return b
}

func TestAgainstTheSlowReferences(t *testing.T) {
	for n := range 300 {
		c, src, elements := byte(n), noise(n), gf.Uniform([32]byte{byte(n)}, n)
		scaled, spread := noise(n), noise(8*n)
		wantScaled, wantSpread, wantDot := slices.Clone(scaled), slices.Clone(spread), gf.Element(0)
		for i, b := range src {
			wantScaled[i] ^= gf.Mul(b, c)
			wantDot ^= elements[i].Mul(gf.Element(b))
			for bit := range 8 {
				wantSpread[8*i+bit] ^= gf.Mul(b>>bit&1, c)
			}
		}
		AddScaled(scaled, src, c)
		if !bytes.Equal(scaled, wantScaled) {
			t.Fatalf("AddScaled is wrong for %d bytes", n)
		}
		AddBits(spread, src, c)
		if !bytes.Equal(spread, wantSpread) {
			t.Fatalf("AddBits is wrong for %d bytes", n)
		}
		if Dot(elements, src) != wantDot {
			t.Fatalf("Dot is wrong for %d bytes", n)
		}
	}
	for _, size := range [][3]int{{1, 1, 1}, {16, 32, 3}, {16, 64, 1}, {168, 128, 32}, {7, 64, 2}, {16, 2*tile + 64, 5}} {
		rows, columns, n := size[0], size[1], size[2]
		table, left, right := noise(rows*columns), noise(n*rows), noise(n*columns)
		want := slices.Clone(table)
		for at := range want {
			for i := range n {
				want[at] ^= gf.Mul(left[i*rows+at/columns], right[i*columns+at%columns])
			}
		}
		AddProducts(table, left, right, n)
		if !bytes.Equal(table, want) {
			t.Fatalf("AddProducts is wrong for %d products of %d by %d", n, rows, columns)
		}
	}
}

func BenchmarkAddProducts(b *testing.B) {
	const rows, columns, n = 168, 8192, 32
	table, left, right := noise(rows*columns), noise(n*rows), noise(n*columns)
	b.SetBytes(rows * columns * n)
	for b.Loop() {
		AddProducts(table, left, right, n)
	}
}
