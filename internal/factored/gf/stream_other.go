//go:build !amd64 || purego

package gf

// The build tag purego is only for testing this path. It is slower and unsafe for a release: see
// internal/whole/field/simd_other.go and journal/whole-tables.md.

func addStreamSIMD(dst []byte, key *[32]byte) (done bool) { return }
