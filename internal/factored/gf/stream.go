package gf

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/subtle"
	"encoding/binary"
	"sync"
)

// AddStream adds to dst the start of a key's stream, which is AES-256 in counter
// mode from zero.
func AddStream(dst []byte, key *[32]byte) { addBlocks([][]byte{dst}, len(dst), key, 0) }

// AddStreamToEach is [AddStream] for some lists of one length. It makes the stream only once.
func AddStreamToEach(lists [][]byte, key *[32]byte) {
	n := 0
	for i, list := range lists {
		if i > 0 && len(list) != n {
			panic("gf: lists of different lengths")
		}
		n = len(list)
	}
	addBlocks(lists, n, key, 0)
}

// AddStreamAt adds to dst a key's stream from some byte on.
func AddStreamAt(dst []byte, key *[32]byte, offset int) {
	if offset < 0 {
		panic("gf: a place before the start of a stream")
	}
	counter := uint64(offset / aes.BlockSize)
	if skip := offset % aes.BlockSize; skip != 0 {
		var first [aes.BlockSize]byte
		addBlocks([][]byte{first[:]}, len(first), key, counter)
		dst, counter = dst[subtle.XORBytes(dst, dst, first[skip:]):], counter+1
		clear(first[:])
	}
	addBlocks([][]byte{dst}, len(dst), key, counter)
}

// streamBuffers are all zero.
var streamBuffers = sync.Pool{New: func() any { return new([4096]byte) }}

// addBlocksPlain adds a key's stream, from some block on, to lists of n bytes.
func addBlocksPlain(lists [][]byte, n int, key *[32]byte, counter uint64) {
	block, err := aes.NewCipher(key[:])
	if err != nil {
		panic(err) // the key has a valid length
	}
	var iv [aes.BlockSize]byte
	binary.BigEndian.PutUint64(iv[8:], counter)
	buffer := streamBuffers.Get().(*[4096]byte)
	defer streamBuffers.Put(buffer)
	ctr, stream := cipher.NewCTR(block, iv[:]), buffer[:min(n, len(buffer))]
	for from := 0; from < n; from += len(stream) {
		ctr.XORKeyStream(stream, stream)
		for _, list := range lists {
			subtle.XORBytes(list[from:], list[from:], stream)
		}
		clear(stream)
	}
}

// Uniform returns the first n elements of a key's stream.
func Uniform(key [32]byte, n int) []Element {
	b, elements := make([]byte, n*ElementSize), make([]Element, n)
	AddStream(b, &key)
	Read(elements, b)
	return elements
}
