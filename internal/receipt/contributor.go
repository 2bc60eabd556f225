package receipt

import "github.com/lanternwall/lanternwall/federation"

// contributorBase is far above the last number that a client can get.
const contributorBase = 0xffff_ff00

// Contributor returns the number under which a server's own contribution to a
// round of factored tables is admitted. No client has it, and it is too large
// to index an array with.
func Contributor(server int) uint32 { return contributorBase + uint32(server) }

// ContributorOf is the inverse of [Contributor]. It reports false for any other number.
func ContributorOf(client uint32) (server int, ok bool) {
	if client <= contributorBase || client > contributorBase+federation.Size {
		return 0, false
	}
	return int(client - contributorBase), true
}
