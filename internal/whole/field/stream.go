package field

import (
	"crypto/aes"
	"crypto/cipher"
	"slices"
)

// A Stream is an endless list of uniform elements, fixed by a key
// (docs/whole-tables.md, "Streams").
type Stream struct{ keystream cipher.Stream }

// NewStream returns the stream of a key: AES-256 in counter mode from zero, read
// as elements, leaving out those that are not below Q.
func NewStream(key [32]byte) *Stream {
	block, err := aes.NewCipher(key[:])
	if err != nil {
		panic(err) // the key has a valid length
	}
	return &Stream{cipher.NewCTR(block, make([]byte, aes.BlockSize))}
}

// Element returns the next element. Fill is much cheaper for more than a few.
func (s *Stream) Element() Element {
	var v [1]Element
	s.Fill(v[:])
	return v[0]
}

// Fill sets v to the next len(v) elements.
func (s *Stream) Fill(v Vector) {
	for len(v) > 0 {
		clear(v)
		s.keystream.XORKeyStream(v.memory(), v.memory())
		v.swapIfBigEndian()
		if v.reduced() {
			return
		}
		// One element in 2^32 is rejected. The rejection says nothing of the elements that stay.
		kept := slices.DeleteFunc(v, func(x Element) bool { return x >= Q })
		v = v[len(kept):]
	}
}
