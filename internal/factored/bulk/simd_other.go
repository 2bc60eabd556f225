//go:build !amd64 || purego

package bulk

// Without vector instructions, everything is left to the callers' plain loops.

func addBitsSIMD(dst, bits []byte, c byte) (done int)              { return }
func addProductsSIMD(table, left, right []byte, n int) (done bool) { return }
