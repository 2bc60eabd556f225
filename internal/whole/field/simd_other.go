//go:build !amd64 || purego

package field

// The build tag purego leaves the assembly out, so that this path can be tested on any processor. It
// gains nothing else. It is off because it also turns off the standard library's AES instructions,
// which makes timing depend on keys. A whole table's key share then took 1,900 µs, against 35. Never
// use it for a release. See journal/whole-tables.md.

// Without vector instructions, every element is left to the callers' plain loops.

func addSIMD(v, w Vector) (done int)                                { return }
func subSIMD(v, w Vector) (done int)                                { return }
func addScaledSIMD(v, w Vector, c Element) (done int)               { return }
func addProductsSIMD(v, a, b Vector) (done int)                     { return }
func dotSIMD(v, w Vector) (done int, s0, s1, s2 uint64)             { return }
func maxSIMD(v Vector) (done int, largest Element)                  { return }
func butterfliesSIMD(low, high, pairs, roots Vector) (done int)     { return }
func undoButterfliesSIMD(low, high, pairs, roots Vector) (done int) { return }
