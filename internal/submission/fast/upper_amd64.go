//go:build !purego

package fast

import "golang.org/x/sys/cpu"

// leaveAVX clears the upper halves of the vector registers, which CIRCL's ML-KEM leaves in use.
// Until then, some processors run SHA-256 many times slower. See journal/many-machines.md.
func leaveAVX() {
	if cpu.X86.HasAVX {
		zeroUpper()
	}
}

func zeroUpper()
