//go:build !amd64 || purego

package field

// Without vector instructions, every element is left to the callers' plain loops.

func addSIMD(v, w Vector) (done int)                                { return }
func subSIMD(v, w Vector) (done int)                                { return }
func addScaledSIMD(v, w Vector, c Element) (done int)               { return }
func addProductsSIMD(v, a, b Vector) (done int)                     { return }
func dotSIMD(v, w Vector) (done int, s0, s1, s2 uint64)             { return }
func maxSIMD(v Vector) (done int, largest Element)                  { return }
func butterfliesSIMD(low, high, pairs, roots Vector) (done int)     { return }
func undoButterfliesSIMD(low, high, pairs, roots Vector) (done int) { return }
