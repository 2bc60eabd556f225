//go:build !purego

package field

import "testing"

// The other tests take the assembly, where it can run. This holds the plain loops
// to the same references on the same machine.
func TestWithoutAVX512(t *testing.T) {
	if !useAVX512 {
		t.Skip("this processor lacks AVX-512, so the assembly was not tested")
	}
	useAVX512 = false
	defer func() { useAVX512 = true }()
	t.Run("Vectors", TestVectors)
	t.Run("DotOfLargestElements", TestDotOfLargestElements)
	t.Run("Butterflies", TestButterflies)
	t.Run("TrapElementNotBelowQ", TestTrapElementNotBelowQ)
}
