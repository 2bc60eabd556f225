//go:build !purego

package pad

import "golang.org/x/sys/cpu"

// useVAES holds from Intel's Ice Lake and AMD's Zen 4 on.
var useVAES = cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW && cpu.X86.HasAVX512VAES

func expand(tiles []tile, key *[32]byte) {
	if useVAES {
		expandVAES(tiles, key)
	} else {
		expandPlain(tiles, key)
	}
}

// expandVAES is expandPlain for at least one tile. It keeps the round keys and the
// keystream in registers, and erases them.
//
//go:noescape
func expandVAES(tiles []tile, key *[32]byte)
