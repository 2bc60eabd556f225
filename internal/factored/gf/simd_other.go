//go:build !amd64 || purego

package gf

// The build tag purego is only for testing this path. It is slower and unsafe for a release: see
// internal/whole/field/simd_other.go and journal/whole-tables.md.

func addBlocks(lists *[4][]byte, keys [][32]byte, nibbles *[15]byte, counter uint64) {
	addBlocksPlain(lists, keys, nibbles, counter)
}

func convolve(a, b Element) (low, high Element) { return convolvePlain(a, b) }
