//go:build !amd64 || purego

package field

// Without vector instructions, every word is left to the callers' plain loops.

func addWide(v, w Vector) (done int)                                { return }
func subWide(v, w Vector) (done int)                                { return }
func addScaledWide(v, w Vector, c Element) (done int)               { return }
func addProductsWide(v, a, b Vector) (done int)                     { return }
func dotWide(v, w Vector) (done int, s0, s1, s2 uint64)             { return }
func maxWide(v Vector) (done int, largest Element)                  { return }
func butterfliesWide(low, high, pairs, roots Vector) (done int)     { return }
func undoButterfliesWide(low, high, pairs, roots Vector) (done int) { return }
