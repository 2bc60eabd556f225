// Package bulk is the arithmetic of package gf on long lists of bytes. It is
// where a server spends its time.
//
// It looks values up in tables, so it is for servers only. A process that can
// watch a server's cache learns at most that server's shares.
package bulk

import (
	"encoding/binary"

	"github.com/klauspost/reedsolomon"

	"github.com/lanternwall/lanternwall/internal/factored/gf"
)

var library reedsolomon.LowLevel

// AddScaled adds c·src to dst. They have the same length.
func AddScaled(dst, src []byte, c byte) {
	if len(dst) != len(src) {
		panic("bulk: lists of different lengths")
	}
	library.GalMulSliceXor(c, src, dst)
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

// AddBits adds c to byte i of dst wherever bit i of bits is set. The lowest bit of
// a byte comes first.
func AddBits(dst, bits []byte, c byte) {
	if len(dst) != 8*len(bits) {
		panic("bulk: not one bit for each byte")
	}
	for i := addBitsSIMD(dst, bits, c); i < len(bits); i++ {
		eight := dst[8*i : 8*i+8]
		binary.LittleEndian.PutUint64(eight, binary.LittleEndian.Uint64(eight)^bitsToBytes[bits[i]]*uint64(c))
	}
}

// Dot returns Σ elements[i]·bytes[i].
func Dot(elements []gf.Element, bytes []byte) (sum gf.Element) {
	if len(elements) != len(bytes) {
		panic("bulk: lists of different lengths")
	}
	// Add up the elements that meet the same byte, and multiply only those sums.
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

// AddProducts adds n outer products to a table. Left is n lists of a byte for each
// of the table's rows, and right is n lists of a byte for each of its columns. The
// table is stored row by row.
func AddProducts(table, left, right []byte, n int) {
	rows, columns := len(left)/n, len(right)/n
	if len(left) != n*rows || len(right) != n*columns || len(table) != rows*columns {
		panic("bulk: factors that do not fit the table")
	}
	if addProductsSIMD(table, left, right, n) {
		return
	}
	for from := 0; from < columns; from += tile {
		to := min(from+tile, columns)
		for row := range rows {
			for i := range n {
				AddScaled(table[row*columns:][from:to], right[i*columns:][from:to], left[i*rows+row])
			}
		}
	}
}

// tile is how many columns are worked on at a time: few enough to stay in cache.
const tile = 4096
