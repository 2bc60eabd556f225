//go:build !purego

package pad

import "testing"

// The other tests take the assembly, where it can run. This holds the plain loop
// to the same reference on the same machine.
func TestWithoutVAES(t *testing.T) {
	if !useVAES {
		t.Skip("this processor lacks VAES, so the assembly was not tested")
	}
	useVAES = false
	defer func() { useVAES = true }()
	t.Run("SumAgainstSlowExpansion", TestSumAgainstSlowExpansion)
	t.Run("FullSumDoesNotOverflow", TestFullSumDoesNotOverflow)
}
