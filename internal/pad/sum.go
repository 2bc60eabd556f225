package pad

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"

	"github.com/lanternwall/lanternwall/internal/field"
)

// MaxTerms is the most expansions that a Sum can hold: 15 times it fits 16 bits.
const MaxTerms = 4096

// A Sum adds up the small keys that stream keys expand to, in small integers,
// so that the field's arithmetic is paid once for a bucket and not once for each
// client (docs/protocol.md, "Small keys").
type Sum struct {
	words, terms int
	keystream    []byte
	// totals[i][t] is four 16-bit counters. Counter k is coefficient 16i+4k+t.
	totals [][4]uint64
}

// NewSum returns an empty sum of keys for a table of that many words.
func NewSum(words int) *Sum {
	n := (Degree + words + 15) / 16
	return &Sum{words: words, keystream: make([]byte, 8*n), totals: make([][4]uint64, n)}
}

// Add adds the expansion of a stream key: the 4-bit halves, low half first, of
// the bytes of AES-256 in counter mode from zero, which give S and then E.
func (s *Sum) Add(streamKey [32]byte) {
	if s.terms++; s.terms > MaxTerms {
		panic("pad: too many terms in a Sum")
	}
	block, err := aes.NewCipher(streamKey[:])
	if err != nil {
		panic(err) // the key has a valid length
	}
	clear(s.keystream)
	cipher.NewCTR(block, make([]byte, aes.BlockSize)).XORKeyStream(s.keystream, s.keystream)
	const mask = 0x000f_000f_000f_000f
	for i := range s.totals {
		x, total := binary.LittleEndian.Uint64(s.keystream[8*i:]), &s.totals[i]
		total[0] += x & mask
		total[1] += x >> 4 & mask
		total[2] += x >> 8 & mask
		total[3] += x >> 12 & mask
	}
}

// AddTo adds weight times the sum to key. It erases the sum, which is then empty
// and ready for use again.
func (s *Sum) AddTo(key Key, weight field.Word) {
	if len(key.S) != Degree || len(key.E) != s.words {
		panic("pad: key for another size of table")
	}
	c := 0
	for _, part := range []field.Vector{key.S, key.E} {
		for i := range part {
			total := uint16(s.totals[c/16][c%4] >> (c / 4 % 4 * 16))
			part[i] = field.Add(part[i], field.Mul(field.Word(total), weight))
			c++
		}
	}
	clear(s.totals)
	clear(s.keystream)
	s.terms = 0
}
