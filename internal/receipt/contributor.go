package receipt

import "github.com/lanternwall/lanternwall/federation"

// contributors is far above the last number that a client can get.
const contributors = 0xffff_ff00

// Contributor returns the number under which a server's own contribution to a
// round of factored tables is admitted. No client has it, and it is too large
// to index an array with.
func Contributor(server int) uint32 { return contributors + uint32(server) }

// ContributorOf is the inverse of [Contributor]. It reports false for any other number.
func ContributorOf(client uint32) (server int, ok bool) {
	if client <= contributors || client > contributors+federation.Size {
		return 0, false
	}
	return int(client - contributors), true
}
