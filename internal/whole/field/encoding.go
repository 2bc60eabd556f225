package field

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/bits"
	"slices"
	"unsafe"
)

// WordSize is the length of a word's encoding, which is little-endian.
const WordSize = 8

// ErrRange reports an encoded word that is not below Q. Such a word would pass
// a hash and a fingerprint, and then spoil sums with nobody to convict.
var ErrRange = errors.New("a word is not below the field's modulus")

var bigEndian = binary.NativeEndian.Uint16([]byte{0, 1}) == 1

// Bytes returns the encoding of v. On little-endian machines that is v's own
// memory, so it must not be modified, and it changes when v does.
func (v Vector) Bytes() []byte {
	if bigEndian {
		v = slices.Clone(v)
		v.swapIfBigEndian()
	}
	return v.memory()
}

// Parse decodes b, which must be exactly n words, into a new vector.
func Parse(b []byte, n int) (Vector, error) {
	if len(b)%WordSize != 0 || len(b)/WordSize != n {
		return nil, fmt.Errorf("got %d bytes where %d words were expected", len(b), n)
	}
	v := make(Vector, n)
	copy(v.memory(), b)
	v.swapIfBigEndian()
	if !v.reduced() {
		return nil, ErrRange
	}
	return v, nil
}

// Read fills into with words from r. After an error it holds zeros.
func Read(r io.Reader, into Vector) error {
	_, err := io.ReadFull(r, into.memory())
	into.swapIfBigEndian()
	if err == nil && !into.reduced() {
		err = ErrRange
	}
	if err != nil {
		clear(into)
	}
	return err
}

// reduced reports whether every word of v is below Q.
func (v Vector) reduced() bool {
	done, largest := maxWide(v)
	var over uint64
	for _, x := range v[done:] {
		_, carry := bits.Add64(uint64(x), epsilon, 0)
		over |= carry
	}
	return over == 0 && largest < Q
}

// memory returns the bytes that v occupies, in the machine's order.
func (v Vector) memory() []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(v))), len(v)*WordSize)
}

func (v Vector) swapIfBigEndian() {
	if bigEndian {
		for i, x := range v {
			v[i] = Word(bits.ReverseBytes64(uint64(x)))
		}
	}
}
