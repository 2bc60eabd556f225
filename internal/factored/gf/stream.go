package gf

import (
	"crypto/aes"
	"crypto/cipher"
)

var zeroCounter [aes.BlockSize]byte

// AddStream adds to dst the start of a key's stream, which is AES-256 in counter
// mode from zero.
func AddStream(dst []byte, key *[32]byte) {
	if addStreamSIMD(dst, key) {
		return
	}
	block, err := aes.NewCipher(key[:])
	if err != nil {
		panic(err) // the key has a valid length
	}
	cipher.NewCTR(block, zeroCounter[:]).XORKeyStream(dst, dst)
}

// Uniform returns the first n elements of a key's stream.
func Uniform(key [32]byte, n int) []Element {
	b, elements := make([]byte, n*ElementSize), make([]Element, n)
	AddStream(b, &key)
	Read(elements, b)
	return elements
}
