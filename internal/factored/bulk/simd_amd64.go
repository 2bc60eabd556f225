//go:build !purego

package bulk

import (
	"golang.org/x/sys/cpu"

	"github.com/lanternwall/lanternwall/internal/factored/gf"
)

// useGFNI holds from Intel's Ice Lake and AMD's Zen 4 on.
var useGFNI = cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW && cpu.X86.HasAVX512GFNI

// matrices has, for each byte, multiplication by it as a matrix of bits, in the
// form that GF2P8AFFINEQB takes: byte 7−i says which bits add up to bit i.
var matrices = func() (matrices [256]uint64) {
	for c := range matrices {
		for from := range 8 {
			product := gf.Mul(byte(c), 1<<from)
			for to := range 8 {
				matrices[c] |= uint64(product>>to&1) << (8*(7-to) + from)
			}
		}
	}
	return matrices
}()

// addBitsSIMD does the work of AddBits for the first done bytes of bits.
func addBitsSIMD(dst, bits []byte, c byte) (done int) {
	if !useGFNI || len(bits) < 8 {
		return 0
	}
	addBitsAVX512(&dst[0], &bits[0], len(bits)/8, c)
	return len(bits) &^ 7
}

// addProductsSIMD does the work of AddProducts, if it can.
func addProductsSIMD(table, left, right []byte, n int) (done bool) {
	rows, columns := len(left)/n, len(right)/n
	if !useGFNI || rows%8 != 0 || columns%64 != 0 {
		return false
	}
	factors := make([][8]uint64, n)
	for from := 0; from < columns; from += tile {
		for row := 0; row < rows; row += 8 {
			for i := range factors {
				for k, c := range left[i*rows+row:][:8] {
					factors[i][k] = matrices[c]
				}
			}
			addProductsGFNI(&table[row*columns+from], &right[from], &factors[0], n, columns, min(tile, columns-from)/64)
		}
	}
	return true
}

// addBitsAVX512 works on blocks of 64 bits. There is at least one.
//
//go:noescape
func addBitsAVX512(dst, bits *byte, blocks int, c byte)

// addProductsGFNI works on eight rows, and on blocks of 64 columns. Rows, and the n
// lists of right, are stride bytes apart. Neither n nor blocks is zero.
//
//go:noescape
func addProductsGFNI(table, right *byte, factors *[8]uint64, n, stride, blocks int)
