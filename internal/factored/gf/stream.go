package gf

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/subtle"
	"encoding/binary"
	"sync"
	"unsafe"
)

// AddStream adds to dst the start of a key's stream, which is AES-256 in counter
// mode from zero.
func AddStream(dst []byte, key *[32]byte) { addOne(dst, key, 0) }

// AddStreams adds each key's stream to list b, for each bit b that is set in the key's nibble. It
// makes each stream only once. The lists have one length, and the nibbles are no secret.
func AddStreams(lists *[4][]byte, keys *[15][32]byte, nibbles *[15]byte) {
	for _, list := range lists {
		if len(list) != len(lists[0]) {
			panic("gf: lists of different lengths")
		}
	}
	addBlocks(lists, keys[:], nibbles, 0)
}

func addOne(dst []byte, key *[32]byte, counter uint64) {
	addBlocks(&[4][]byte{dst}, unsafe.Slice(key, 1), &[15]byte{1}, counter)
}

// AddStreamAt adds to dst a key's stream from some byte on.
func AddStreamAt(dst []byte, key *[32]byte, offset int) {
	if offset < 0 {
		panic("gf: a place before the start of a stream")
	}
	counter := uint64(offset / aes.BlockSize)
	if skip := offset % aes.BlockSize; skip != 0 {
		var first [aes.BlockSize]byte
		addOne(first[:], key, counter)
		dst, counter = dst[subtle.XORBytes(dst, dst, first[skip:]):], counter+1
		clear(first[:])
	}
	addOne(dst, key, counter)
}

// streamBuffers are all zero.
var streamBuffers = sync.Pool{New: func() any { return new([4096]byte) }}

// addBlocksPlain is AddStreams for 1 to 15 keys, from some block on.
func addBlocksPlain(lists *[4][]byte, keys [][32]byte, nibbles *[15]byte, counter uint64) {
	var iv [aes.BlockSize]byte
	binary.BigEndian.PutUint64(iv[8:], counter)
	buffer, n := streamBuffers.Get().(*[4096]byte), len(lists[0])
	defer streamBuffers.Put(buffer)
	for i := range keys {
		block, err := aes.NewCipher(keys[i][:])
		if err != nil {
			panic(err) // the key has a valid length
		}
		ctr := cipher.NewCTR(block, iv[:])
		for from := 0; from < n; from += len(buffer) {
			stream := buffer[:min(n-from, len(buffer))]
			ctr.XORKeyStream(stream, stream)
			for b, list := range lists {
				if nibbles[i]>>b&1 == 1 {
					subtle.XORBytes(list[from:], list[from:], stream)
				}
			}
			clear(stream)
		}
	}
}

// Uniform returns the first n elements of a key's stream.
func Uniform(key [32]byte, n int) []Element {
	b, elements := make([]byte, n*ElementSize), make([]Element, n)
	AddStream(b, &key)
	Read(elements, b)
	return elements
}
