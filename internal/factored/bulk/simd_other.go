//go:build !amd64 || purego

package bulk

// The build tag purego is only for testing this path. It is slower and unsafe for a release: see
// internal/whole/field/simd_other.go and journal/whole-tables.md.

// Without vector instructions, everything is left to the callers' plain loops.

func addBitsSIMD(dst, bits []byte, c byte) (done int)              { return }
func addProductsSIMD(table, left, right []byte, n int) (done bool) { return }
