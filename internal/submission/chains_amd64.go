//go:build !purego

package submission

import (
	"encoding/binary"

	"golang.org/x/sys/cpu"
)

// stepChains is [stepRow].
func stepChains(roots []Root, rounds uint64) {
	if !cpu.X86.HasAVX512BW {
		stepRow(roots, rounds)
		return
	}
	var lanes [16]Root
	for len(roots) > 0 { // slices.Chunk would move the roots to the heap
		copy(lanes[:], roots)
		stepSixteen(&lanes, rounds)
		roots = roots[copy(roots, lanes[:]):]
	}
}

// stepSixteen steps sixteen roots, at least once.
//
//go:noescape
func stepSixteen(roots *[16]Root, rounds uint64)

// shuffles take the even words of two registers, and the odd; and they interleave the first halves, and the second.
//
//lint:ignore U1000 stepSixteen reads it
var shuffles = func() (s [4][16]uint32) {
	for i := range uint32(16) {
		s[0][i], s[1][i], s[2][i], s[3][i] = 2*i, 2*i+1, i%2*16+i/2, i%2*16+i/2+8
	}
	return s
}()

// chainConstants has the first state of SHA-256, the five words of labelRoot, and the first and last word of the padding.
//
//lint:ignore U1000 stepSixteen reads it
var chainConstants = func() [15]uint32 {
	c := [...]uint32{
		0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19,
		13: 1 << 31, 8 * uint32(len(labelRoot)+len(Root{})),
	}
	binary.Decode([]byte(labelRoot), binary.BigEndian, c[8:13])
	return c
}()
