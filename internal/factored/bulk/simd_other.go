//go:build !amd64 || purego

package bulk

import "github.com/lanternwall/lanternwall/internal/factored/gf"

// The build tag purego is only for testing this path. It is slower and unsafe for a release: see
// internal/whole/field/simd_other.go and journal/whole-tables.md.

// Without assembly, everything is left to the callers' plain loops and to the library.

func addWeightedSIMD(dst []byte, lists [][]byte, weights []byte) (done bool)            { return }
func spreadSIMD(dst []byte, planes *[4][]byte, weights *[4]byte) (done int)             { return }
func shiftBitsSIMD(dst, src []byte, by int) (done bool)                                 { return }
func dotSIMD(elements []gf.Element, bytes []byte) (done int, sum gf.Element)            { return }
func addNibbleProductsSIMD(table, left, right []byte, rows, columns, n int) (done bool) { return }
