//go:build !amd64 || purego

package bulk

// Without vector instructions, everything is left to the callers' plain loops.

func addBitsWide(dst, bits []byte, c byte) (done int)              { return }
func addProductsWide(table, left, right []byte, n int) (done bool) { return }
