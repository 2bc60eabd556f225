package pad

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"slices"

	"github.com/lanternwall/lanternwall/internal/whole/field"
)

// maxTerms is the most expansions that a Sum can hold: 15 times it fits 16 bits.
const maxTerms = 4096

// A Sum adds up the small keys that stream keys expand to, in small integers,
// so that the field's arithmetic is paid once for a bucket and not once for each
// client (docs/whole-tables.md, "Small keys").
type Sum struct {
	elements, terms int
	tiles           []tile
}

// A tile is the 16-bit counters for tileSize coefficients, four to a uint64.
// Coefficient 16i + 4k + t is counter k of tile[t][i], so that a shift and a mask
// line up eight bytes of keystream with their counters.
type tile [4][tileSize / 16]uint64

// tileSize divides Degree, so that no tile holds parts of both S and E.
const tileSize = 512

// NewSum returns an empty sum of keys for a table of that many elements.
func NewSum(elements int) *Sum {
	return &Sum{elements: elements, tiles: make([]tile, (Degree+elements+tileSize-1)/tileSize)}
}

// Add adds the expansion of a stream key: the 4-bit halves, low half first, of
// the bytes of AES-256 in counter mode from zero, which give S and then E.
func (s *Sum) Add(streamKey [32]byte) {
	s.terms++
	if s.terms > maxTerms {
		panic("pad: too many terms in a Sum")
	}
	expand(s.tiles, &streamKey)
}

// expandPlain adds a key's expansion to tiles, on any machine.
func expandPlain(tiles []tile, key *[32]byte) {
	block, err := aes.NewCipher(key[:])
	if err != nil {
		panic(err) // the key has a valid length
	}
	keystream := cipher.NewCTR(block, make([]byte, aes.BlockSize))
	var zeros, bytes [tileSize / 2]byte
	defer clear(bytes[:])
	for n := range tiles {
		keystream.XORKeyStream(bytes[:], zeros[:])
		t := &tiles[n]
		for i := range t[0] {
			const mask = 0x000f_000f_000f_000f
			x := binary.LittleEndian.Uint64(bytes[8*i:])
			t[0][i] += x & mask
			t[1][i] += x >> 4 & mask
			t[2][i] += x >> 8 & mask
			t[3][i] += x >> 12 & mask
		}
	}
}

// AddTo adds weight times the sum to key. It erases the sum, which is then empty
// and ready for use again.
func (s *Sum) AddTo(key Key, weight field.Element) {
	if len(key.S) != Degree || len(key.E) != s.elements {
		panic("pad: key for another size of table")
	}
	var counts [tileSize]field.Element
	defer clear(counts[:])
	tiles := s.tiles
	for _, v := range []field.Vector{key.S, key.E} {
		for part := range slices.Chunk(v, tileSize) {
			tiles[0].unpack(&counts)
			part.AddScaled(counts[:len(part)], weight)
			tiles = tiles[1:]
		}
	}
	clear(s.tiles)
	s.terms = 0
}

func (t *tile) unpack(counts *[tileSize]field.Element) {
	for i := range t[0] {
		c := (*[16]field.Element)(counts[16*i:])
		for j := range t {
			x := field.Element(t[j][i])
			c[j], c[j+4], c[j+8], c[j+12] = x&0xffff, x>>16&0xffff, x>>32&0xffff, x>>48
		}
	}
}
