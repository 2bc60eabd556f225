package bulk

import (
	"bytes"
	"crypto/subtle"
	"math/rand/v2"
	"testing"

	"github.com/lanternwall/lanternwall/internal/factored/gf"
)

// A trial holds each path to arithmetic that takes one byte at a time, on random inputs.
type trial struct {
	testing.TB
	*rand.Rand
}

func newTrial(t testing.TB, seed uint64) trial { return trial{t, rand.New(rand.NewPCG(seed, 1))} }

// noise returns n bytes at any alignment.
func (t trial) noise(n int) []byte {
	b := make([]byte, t.IntN(64)+n)
	for i := range b {
		b[i] = byte(t.Uint32())
	}
	return b[len(b)-n:]
}

// adds fails unless add adds want to its argument, and changes nothing round it.
func (t trial) adds(name string, want []byte, add func(dst []byte)) {
	t.Helper()
	const margin = 256
	for path := range paths() {
		got := t.noise(margin + len(want) + margin)
		before := bytes.Clone(got)
		add(got[margin:][:len(want)])
		for i, b := range want {
			got[margin+i] ^= b
		}
		if !bytes.Equal(got, before) {
			t.Fatalf("%s: %s is wrong for %d bytes", path, name, len(want))
		}
	}
}

func (t trial) weighted(n, count int) {
	want, lists, weights := make([]byte, n), make([][]byte, count), t.noise(count)
	for i := range lists {
		lists[i] = t.noise(n + i)
		for p := range want {
			want[p] ^= gf.Mul(lists[i][p], weights[i])
		}
	}
	t.adds("AddWeighted", want, func(dst []byte) { AddWeighted(dst, lists, weights) })
	t.adds("AddScaled", want, func(dst []byte) {
		for i, list := range lists {
			AddScaled(dst, list[:n], weights[i])
		}
	})
}

func (t trial) spread(n int) {
	var planes [4][]byte
	weights, want := [4]byte(t.noise(4)), make([]byte, n)
	for b := range planes {
		planes[b] = t.noise(n / 8)
		for p := range want {
			want[p] ^= planes[b][p/8] >> (p % 8) & 1 * weights[b]
		}
	}
	t.adds("Spread", want, func(dst []byte) { Spread(dst, &planes, weights) })
}

func (t trial) shift(n, by int) {
	src, want := t.noise(n/8), make([]byte, n/8)
	for p := range n {
		want[(p^by)/8] |= src[p/8] >> (p % 8) & 1 << ((p ^ by) % 8)
	}
	t.adds("ShiftBits", want, func(dst []byte) {
		before := bytes.Clone(dst)
		ShiftBits(dst, src, by)
		subtle.XORBytes(dst, dst, before)
	})
}

func (t trial) dot(n int) {
	elements, list := gf.Uniform([32]byte(t.noise(32)), n+n%8)[n%8:], t.noise(n)
	var want gf.Element
	for i, b := range list {
		want ^= elements[i].Scale(b)
	}
	for path := range paths() {
		if Dot(elements, list) != want {
			t.Fatalf("%s: Dot is wrong for %d bytes", path, n)
		}
	}
}

func (t trial) products(rows, columns, n int) {
	left, right, want := t.noise(n*rows), t.noise(n/2*columns), make([]byte, rows*columns)
	for i := range n {
		for row := range rows {
			var times [16]byte
			for nibble := range times {
				times[nibble] = gf.Mul(left[i*rows+row], gf.FromNibble(byte(nibble)))
			}
			for column, b := range right[i/2*columns:][:columns] {
				want[row*columns+column] ^= times[b>>(i%2*4)&15]
			}
		}
	}
	t.adds("AddNibbleProducts", want, func(table []byte) { AddNibbleProducts(table, left, right, n) })
}

func TestListsOfEveryLength(t *testing.T) {
	trial := newTrial(t, 0)
	for n := range 600 {
		trial.weighted(n, n%17)
		trial.spread(8 * n)
		trial.dot(n)
	}
}

func TestEveryShift(t *testing.T) {
	trial := newTrial(t, 0)
	for n := 8; n <= 1024; n *= 2 {
		for by := range n {
			trial.shift(n, by)
		}
	}
}

func TestProducts(t *testing.T) {
	trial := newTrial(t, 0)
	for _, size := range [][3]int{
		{0, 0, 2}, {8, 0, 2}, {0, 128, 2}, {1, 1, 2}, {192, 40, 6}, {7, 128, 4}, {8, 192, 4}, // no whole tiles
		{8, 128, 2}, {8, 128, 4}, {16, 256, 6}, {184, 2560, 10},
		{8, 256, 514}, {392, 128, 262}, // more than a workspace holds
	} {
		trial.products(size[0], size[1], size[2])
	}
}

func TestLengthsThatDoNotFitPanic(t *testing.T) {
	b := make([]byte, 4096)
	planes := func(n, last int) *[4][]byte { return &[4][]byte{b[:n], b[:n], b[:n], b[:last]} }
	for name, misuse := range map[string]func(){
		"a long source":      func() { AddScaled(b[:64], b[:65], 1) },
		"a short list":       func() { AddWeighted(b[:65], [][]byte{b[:65], b[:64]}, b[:2]) },
		"too few weights":    func() { AddWeighted(b[:64], [][]byte{b[:64], b[:64]}, b[:1]) },
		"a short plane":      func() { Spread(b[:64], planes(8, 7), [4]byte{}) },
		"too few bits":       func() { ShiftBits(b[:64], b[64:96], 0) },
		"no power of two":    func() { ShiftBits(b[:48], b[48:96], 0) },
		"a long shift":       func() { ShiftBits(b[:64], b[64:128], 512) },
		"a negative shift":   func() { ShiftBits(b[:64], b[64:128], -1) },
		"too few elements":   func() { Dot(make([]gf.Element, 8), b[:16]) },
		"an odd number":      func() { AddNibbleProducts(b[:1024], b[:24], b[:128], 3) },
		"a small table":      func() { AddNibbleProducts(b[:1023], b[:16], b[:128], 2) },
		"uneven left lists":  func() { AddNibbleProducts(b[:1024], b[:17], b[:128], 2) },
		"uneven right lists": func() { AddNibbleProducts(b[:1024], b[:32], b[:257], 4) },
	} {
		t.Run(name, func(t *testing.T) {
			defer func() {
				if recover() == nil {
					t.Error("no panic")
				}
			}()
			misuse()
		})
	}
}

func FuzzEveryPath(f *testing.F) {
	f.Add(uint64(1), uint16(952), uint8(16), uint8(3))
	f.Fuzz(func(t *testing.T, seed uint64, length uint16, count, size uint8) {
		trial, n, cells := newTrial(t, seed), int(length%4096), 8<<(size%9)
		trial.weighted(n, int(count%20))
		trial.spread(8 * n)
		trial.spread(8 * n)
		trial.dot(n)
		trial.shift(cells, n%cells)
		trial.products(4*int(size%8), 64*(n%5), 2+2*int(count))
	})
}

// BenchmarkKernels uses the sizes of one client, and for products those of one sheet in a flood.
func BenchmarkKernels(b *testing.B) {
	const rows, columns, n = 184, 2560, 256
	t := newTrial(b, 0)
	table, left, right := make([]byte, 64*rows*columns), t.noise(n*rows), t.noise(n/2*columns)
	planes, lanes := &[4][]byte{t.noise(952), t.noise(952), t.noise(952), t.noise(952)}, &[4][]byte{t.noise(320), t.noise(320), t.noise(320), t.noise(320)}
	elements := gf.Uniform([32]byte{}, 512)
	sheet := 0
	for _, kernel := range []struct {
		name string
		work int // bytes, or multiplications
		run  func()
	}{
		{"Scaled", 184, func() { AddScaled(table[:184], left[:184], 7) }},
		{"Weighted", 4 * 616, func() { AddWeighted(table[:616], planes[:], left[:4]) }},
		{"Spread", columns, func() { Spread(table[:columns], lanes, [4]byte{1, 2, 4, 8}) }},
		{"Shift", 64, func() { ShiftBits(table[:64], left[:64], 77) }},
		{"Dot", 512, func() { Dot(elements, right[:512]) }},
		{"Sheet", rows * columns * n, func() { AddNibbleProducts(table[:rows*columns], left, right, n) }},
		{"Flood", rows * columns * n, func() { // 64 sheets, which fit no cache
			sheet = (sheet + 1) % 64
			AddNibbleProducts(table[sheet*rows*columns:][:rows*columns], left, right, n)
		}},
	} {
		for path := range paths() {
			b.Run(kernel.name+"/"+path, func(b *testing.B) {
				b.SetBytes(int64(kernel.work))
				b.ReportAllocs()
				for b.Loop() {
					kernel.run()
				}
			})
		}
	}
}
