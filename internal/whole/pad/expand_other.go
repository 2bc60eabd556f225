//go:build !amd64 || purego

package pad

// The build tag purego is only for testing this path. It is slower and unsafe for a release: see
// internal/whole/field/simd_other.go and journal/whole-tables.md.

func expand(tiles []tile, key *[32]byte) { expandPlain(tiles, key) }
