//go:build !purego

package gf

import (
	"github.com/klauspost/cpuid/v2"
	"golang.org/x/sys/cpu"
)

// aesBlocks is how many blocks one instruction encrypts: four from Intel's Ice Lake and AMD's
// Zen 4 on, two on Zen 3, and one before that. Zero leaves streams to the standard library.
var aesBlocks = func() int {
	switch {
	case !cpu.X86.HasAVX2 || !cpu.X86.HasAES:
		return 0
	case !cpuid.CPU.Has(cpuid.VAES): // package cpu knows of it only beside AVX-512
		return 1
	case !cpu.X86.HasAVX512F || !cpu.X86.HasAVX512BW:
		return 2
	}
	return 4
}()

var useCLMUL = cpu.X86.HasAVX2 && cpu.X86.HasPCLMULQDQ

// addBlocks is addBlocksPlain. A server starts millions of short streams a round, and the
// standard library allocates a kilobyte for each.
func addBlocks(lists *[4][]byte, keys [][32]byte, nibbles *[15]byte, counter uint64) {
	switch aesBlocks {
	case 4:
		addBlocks512(lists, keys, nibbles, counter)
	case 2:
		addBlocks256(lists, keys, nibbles, counter)
	case 1:
		addBlocks128(lists, keys, nibbles, counter)
	default:
		addBlocksPlain(lists, keys, nibbles, counter)
	}
}

func convolve(a, b Element) (low, high Element) {
	if useCLMUL {
		return convolveCLMUL(a, b)
	}
	return convolvePlain(a, b)
}

// These erase the round keys and the stream from their registers and their stack.

//go:noescape
func addBlocks128(lists *[4][]byte, keys [][32]byte, nibbles *[15]byte, counter uint64)

//go:noescape
func addBlocks256(lists *[4][]byte, keys [][32]byte, nibbles *[15]byte, counter uint64)

//go:noescape
func addBlocks512(lists *[4][]byte, keys [][32]byte, nibbles *[15]byte, counter uint64)

func convolveCLMUL(a, b Element) (low, high Element)
