// Package bulk is the arithmetic of package gf on long lists of bytes. It is
// where a server spends its time. journal/narrow-kernels.md has each function's limit and speed.
//
// It looks values up in tables, so it is for servers only. A process that can
// watch a server's cache learns at most that server's shares.
package bulk

import (
	"encoding/binary"

	"github.com/klauspost/reedsolomon"

	"github.com/lanternwall/lanternwall/internal/factored/gf"
)

// library does what this package has no assembly for. It uses NEON on arm64.
var library reedsolomon.LowLevel

// fit panics unless a function's arguments fit each other. The assembly checks no bounds.
func fit(ok bool) {
	if !ok {
		panic("bulk: lengths that do not fit each other")
	}
}

// Zeros returns n zeros to add to. It writes them, because a fresh page that is read first faults twice,
// and the second fault interrupts every core (journal/bugs/bug-670-late-widening.md).
func Zeros(n int) []byte {
	b := make([]byte, n)
	for i := 0; i < n; i += 4096 {
		b[i] = 0
	}
	return b
}

// AddScaled adds c·src to dst. They have the same length.
func AddScaled(dst, src []byte, c byte) {
	fit(len(dst) == len(src))
	AddWeighted(dst, [][]byte{src}, []byte{c})
}

// AddWeighted adds Σ weights[i]·lists[i] to dst. No list is shorter than dst, or overlaps it.
func AddWeighted(dst []byte, lists [][]byte, weights []byte) {
	fit(len(lists) == len(weights))
	for _, list := range lists {
		fit(len(list) >= len(dst))
	}
	if addWeightedSIMD(dst, lists, weights) {
		return
	}
	for i, list := range lists {
		library.GalMulSliceXor(weights[i], list[:len(dst)], dst)
	}
}

// bitsToBytes has, for each byte, its eight bits as eight bytes.
var bitsToBytes = func() (spread [256]uint64) {
	for b := range spread {
		for bit := range 8 {
			spread[b] |= uint64(b>>bit&1) << (8 * bit)
		}
	}
	return spread
}()

// Spread adds weights[b] to byte p of dst wherever bit p of planes[b] is set. The lowest bit of a
// byte comes first. Dst has a byte for each bit of a plane.
func Spread(dst []byte, planes *[4][]byte, weights [4]byte) {
	for _, plane := range planes {
		fit(len(dst) == 8*len(plane))
	}
	for i := spreadSIMD(dst, planes, &weights); i < len(dst)/8; i++ {
		sum := binary.LittleEndian.Uint64(dst[8*i:])
		for b, plane := range planes {
			sum ^= bitsToBytes[plane[i]] * uint64(weights[b])
		}
		binary.LittleEndian.PutUint64(dst[8*i:], sum)
	}
}

// shifted has, for each by below 8, each byte with its bit p moved to p XOR by.
var shifted = func() (shifted [8][256]byte) {
	for by := range shifted {
		for b := range shifted[by] {
			for p := range 8 {
				shifted[by][b] |= byte(b) >> p & 1 << (p ^ by)
			}
		}
	}
	return shifted
}()

// ShiftBits sets bit p XOR by of dst to bit p of src. They do not overlap. Both have the same
// number of bits, a power of two that is greater than by.
func ShiftBits(dst, src []byte, by int) {
	fit(len(dst) == len(src) && len(dst)&(len(dst)-1) == 0 && uint(by) < uint(8*len(dst)))
	if shiftBitsSIMD(dst, src, by) {
		return
	}
	for i, b := range src {
		dst[i^by>>3] = shifted[by&7][b]
	}
}

// Dot returns Σ elements[i]·bytes[i].
func Dot(elements []gf.Element, bytes []byte) gf.Element {
	fit(len(elements) == len(bytes))
	done, sum := dotSIMD(elements, bytes)
	if done < len(bytes) {
		sum ^= dotPlain(elements[done:], bytes[done:])
	}
	return sum
}

// dotPlain adds up the elements that meet the same byte, and multiplies only those sums.
func dotPlain(elements []gf.Element, bytes []byte) (sum gf.Element) {
	var sums [256]gf.Element
	for i, b := range bytes {
		sums[b] ^= elements[i]
	}
	for bit := 128; bit > 0; bit /= 2 {
		var with gf.Element
		for b, s := range sums[bit : 2*bit] {
			with ^= s
			sums[b] ^= s
		}
		sum ^= with.Scale(byte(bit))
	}
	return sum
}

// AddNibbleProducts adds n outer products to a table, which is stored row by row. N is even.
// Left is n lists of a byte for each row. Right is n/2 lists of a byte for each column: the low
// nibbles of list i are the factors of product 2i, and the high ones those of product 2i+1.
// [gf.FromNibble] says what a nibble stands for.
//
// It is fastest for 256 products or more, a multiple of 8 rows and a multiple of 128 columns.
func AddNibbleProducts(table, left, right []byte, n int) {
	fit(n > 0 && n%2 == 0)
	rows, columns := len(left)/n, len(right)/(n/2)
	fit(len(left) == n*rows && len(right) == n/2*columns && len(table) == rows*columns)
	if addNibbleProductsSIMD(table, left, right, rows, columns, n) {
		return
	}
	factors := make([]byte, columns)
	defer clear(factors)
	for i := range n {
		for column, b := range right[i/2*columns:][:columns] {
			factors[column] = gf.FromNibble(b >> (i % 2 * 4))
		}
		for row, c := range left[i*rows:][:rows] {
			library.GalMulSliceXor(c, factors, table[row*columns:][:columns])
		}
	}
}
