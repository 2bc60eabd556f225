package bulk

import "encoding/binary"

// AddBits adds c to byte i of dst wherever bit i of bits is set.
func AddBits(dst, bits []byte, c byte) {
	fit(len(dst) == 8*len(bits))
	for i, b := range bits {
		eight := dst[8*i : 8*i+8]
		binary.LittleEndian.PutUint64(eight, binary.LittleEndian.Uint64(eight)^bitsToBytes[b]*uint64(c))
	}
}

// AddProducts is [AddNibbleProducts] with whole bytes on the right.
func AddProducts(table, left, right []byte, n int) {
	rows, columns := len(left)/n, len(right)/n
	for row := range rows {
		for i := range n {
			AddScaled(table[row*columns:][:columns], right[i*columns:][:columns], left[i*rows+row])
		}
	}
}
