package field

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"unsafe"
)

// ElementSize is the length of an element's encoding, which is little-endian.
const ElementSize = 8

// ErrRange reports an encoded element that is not below Q. Such an element would pass
// a hash and a sketch, and then corrupt sums with nobody to convict.
var ErrRange = errors.New("a field element is not below the field's modulus")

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

// Parse decodes b, which must be exactly n elements. Like [Elements], it may share b's memory.
func Parse(b []byte, n int) (Vector, error) {
	if len(b)%ElementSize != 0 || len(b)/ElementSize != n {
		return nil, fmt.Errorf("got %d bytes where %d field elements were expected", len(b), n)
	}
	v := Elements(b)
	if !v.reduced() {
		return nil, ErrRange
	}
	return v, nil
}

// Elements decodes what has passed [Parse] before. Where it can, it returns b's own
// memory, since a server handles six gigabytes of elements a round.
func Elements(b []byte) Vector {
	start := unsafe.Pointer(unsafe.SliceData(b))
	if len(b) >= ElementSize && !bigEndian && uintptr(start)%ElementSize == 0 {
		return unsafe.Slice((*Element)(start), len(b)/ElementSize)
	}
	v := make(Vector, len(b)/ElementSize)
	copy(v.memory(), b)
	v.swapIfBigEndian()
	return v
}

// reduced reports whether every element of v is below Q.
func (v Vector) reduced() bool {
	done, largest := maxSIMD(v)
	var over uint64
	for _, x := range v[done:] {
		_, carry := bits.Add64(uint64(x), epsilon, 0)
		over |= carry
	}
	return over == 0 && largest < Q
}

// memory returns the bytes that v occupies, in the machine's order.
func (v Vector) memory() []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(v))), len(v)*ElementSize)
}

func (v Vector) swapIfBigEndian() {
	if bigEndian {
		for i, x := range v {
			v[i] = Element(bits.ReverseBytes64(uint64(x)))
		}
	}
}
