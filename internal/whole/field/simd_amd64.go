//go:build !purego

package field

import "golang.org/x/sys/cpu"

// useAVX512 is read by the assembly. It holds from Intel's Ice Lake and AMD's
// Zen 4 on.
var useAVX512 = cpu.X86.HasAVX512F && cpu.X86.HasAVX512IFMA

// Each of these does its caller's work on the first done elements, eight at a time,
// and leaves the rest to the caller's plain loop. The caller has checked the
// lengths. Without AVX-512, done is zero.

//go:noescape
func addSIMD(v, w Vector) (done int)

//go:noescape
func subSIMD(v, w Vector) (done int)

//go:noescape
func addScaledSIMD(v, w Vector, c Element) (done int)

//go:noescape
func addProductsSIMD(v, a, b Vector) (done int)

// dotSIMD gives the inner product as the integer s0 + s1·2^52 + s2·2^104. It
// takes at most dotBlock elements.
//
//go:noescape
func dotSIMD(v, w Vector) (done int, s0, s1, s2 uint64)

//go:noescape
func maxSIMD(v Vector) (done int, largest Element)

//go:noescape
func butterfliesSIMD(low, high, pairs, roots Vector) (done int)

//go:noescape
func undoButterfliesSIMD(low, high, pairs, roots Vector) (done int)
