//go:build !purego

package gf

import "golang.org/x/sys/cpu"

// useVAES holds from Intel's Ice Lake and AMD's Zen 4 on.
var useVAES = cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW && cpu.X86.HasAVX512VAES

// addStreamSIMD does the work of AddStream, if it can. A server starts three million
// short streams a round, and the standard library allocates a kilobyte for each.
func addStreamSIMD(dst []byte, key *[32]byte) (done bool) {
	if !useVAES || len(dst) == 0 {
		return false
	}
	var last [256]byte
	n := (len(dst) - 1) &^ (len(last) - 1)
	copy(last[:], dst[n:])
	addStreamVAES(dst[:n], &last, key)
	copy(dst[n:], last[:])
	return true
}

// addStreamVAES adds a stream to a whole number of chunks of 256 bytes, and then to one
// more. It keeps the round keys in registers, and erases them.
//
//go:noescape
func addStreamVAES(chunks []byte, last *[256]byte, key *[32]byte)
