package submission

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

// MaxBucketSize is the most claims that are admitted together, as one bucket.
const MaxBucketSize = 256

// A Ref names an admitted claim by its place in a batch. The batch's hash fixes every byte of it.
type Ref struct {
	Client uint32
	Place  uint16
	Stands bool // the claim's dealing stands; always so for a bare claim
	Batch  [32]byte
}

// An Admission says in which round a client was admitted, and with which of the headers that its
// key may have made. The zero Admission is none: round 0 admits nobody.
type Admission struct {
	Round  uint64
	Header Name
}
