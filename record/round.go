package record

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math/bits"
	"slices"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/lanternwall/lanternwall/federation"
)

// A Proof is the RFC 6962 inclusion proof of leaf N in the tree of N+1 leaves.
//
// Because that leaf is the last, its proof is also the list of the complete
// subtrees over leaves 0 to N-1, smallest first. So one round is all the state
// needed to extend the log, or to check that the next round extends it.
type Proof = tlog.RecordProof

// A Round is a record with the evidence that it was published.
type Round struct {
	Record
	Proof      Proof
	Checkpoint []byte // the signed note for the tree of Number+1 leaves; see Assemble
}

// Draft returns the checkpoint body that servers co-sign to publish r after
// previous, and r's proof. For round 0, previous is nil.
func Draft(fed *federation.Federation, previous *Round, r *Record) (body []byte, proof Proof, err error) {
	var next uint64
	if previous != nil {
		next, proof = previous.Number+1, previous.nextProof(fed)
	}
	if r.Number != next {
		return nil, nil, fmt.Errorf("round %d is not the next, which is %d", r.Number, next)
	}
	if err := cmp.Or(r.check(), r.checkTexts()); err != nil {
		return nil, nil, err
	}
	return r.checkpointBody(fed, proof), proof, nil
}

// Verify checks that five or more of the federation's servers co-signed
// exactly this record as round r.Number, and returns their numbers, ascending.
func (r *Round) Verify(fed *federation.Federation) (signers []int, err error) {
	return r.verify(fed, verifyWitnessLine)
}

// VerifyForLog is Verify for those who serve the round to others. It also
// checks the log signatures, which prove nothing more, at twice the cost, but
// which generic transparency-log clients insist on.
func (r *Round) VerifyForLog(fed *federation.Federation) (signers []int, err error) {
	return r.verify(fed, VerifyCosignature)
}

// A linesVerifier checks one server's signature lines on a checkpoint's body.
type linesVerifier func(fed *federation.Federation, server int, body, lines []byte) error

func (r *Round) verify(fed *federation.Federation, check linesVerifier) ([]int, error) {
	if err := r.check(); err != nil {
		return nil, err
	}
	return verifyCheckpoint(fed, r.Number, r.checkpointBody(fed, r.Proof), r.Checkpoint, check)
}

// verifyCheckpoint checks that a round's checkpoint has the body that it should, and is co-signed.
func verifyCheckpoint(fed *federation.Federation, number uint64, want, checkpoint []byte, check linesVerifier) ([]int, error) {
	body, lines, err := splitCheckpoint(checkpoint)
	if err != nil {
		return nil, err
	}
	if origin(body) != fed.Origin() {
		return nil, ErrOtherFederation
	}
	if !slices.Equal(body, want) {
		return nil, fmt.Errorf("round %d is not the one that its checkpoint covers; if the federation has changed, use a newer copy of its file",
			number)
	}
	signers := signersOf(lines)
	if len(signers) < federation.Quorum {
		return nil, fmt.Errorf("round %d has %d co-signers, and needs %d", number, len(signers), federation.Quorum)
	}
	for _, server := range signers {
		if err := check(fed.At(number), server, body, lines[server-1]); err != nil {
			return nil, err
		}
	}
	return signers, nil
}

// OfLaterEra reports whether the round seems to be of an era that fed lacks. Its checkpoint does not cover it
// by fed's rules, yet three of fed's servers have signed that checkpoint for this round's number.
func (r *Round) OfLaterEra(fed *federation.Federation) bool {
	body, vouched := signedByThree(fed, r.Checkpoint)
	return vouched && bytes.HasPrefix(body, fmt.Appendf(nil, "%s\n%d\n", fed.Origin(), r.Number+1)) &&
		!slices.Equal(body, r.checkpointBody(fed, r.Proof))
}

// signedByThree returns a checkpoint's body, and whether more of fed's servers have signed it than can be faulty.
func signedByThree(fed *federation.Federation, checkpoint []byte) (body []byte, _ bool) {
	body, lines, _ := splitCheckpoint(checkpoint)
	signers := slices.DeleteFunc(signersOf(lines), func(server int) bool {
		return verifyWitnessLine(fed, server, body, lines[server-1]) != nil
	})
	return body, len(signers) > federation.Faulty
}

// ErrOtherFederation is returned for a round whose checkpoint names another log.
var ErrOtherFederation = errors.New("the round belongs to another federation")

// Signers returns the servers that the checkpoint names as its co-signers.
// Verify fails unless every one of them really is.
func (r *Round) Signers() []int {
	_, lines, err := splitCheckpoint(r.Checkpoint)
	if err != nil {
		return nil
	}
	return signersOf(lines)
}

// Follows reports whether r's tree is previous's tree with one more leaf. For
// two verified rounds it can be false only if three or more servers lied.
func (r *Round) Follows(fed *federation.Federation, previous *Round) bool {
	return r.Number == previous.Number+1 && slices.Equal(r.Proof, previous.nextProof(fed))
}

// Subtree returns the hash of the 2^height leaves that end with this round's.
// The round must be verified, and Number+1 a multiple of 2^height.
func (r *Round) Subtree(fed *federation.Federation, height int) tlog.Hash {
	return rootHash(r.leafHash(fed), r.Proof[:height])
}

func (r *Round) nextProof(fed *federation.Federation) Proof {
	return nextProof(r.Number, r.leafHash(fed), r.Proof)
}

// nextProof adds a round's own leaf to the subtrees before it, merging those
// of equal size as a binary counter carries.
func nextProof(number uint64, leaf tlog.Hash, proof Proof) Proof {
	carries := bits.TrailingZeros64(number + 1)
	return append(Proof{rootHash(leaf, proof[:carries])}, proof[carries:]...)
}

func (r *Record) checkpointBody(fed *federation.Federation, proof Proof) []byte {
	return checkpointBody(fed, r.Number, r.leafHash(fed), proof)
}

func checkpointBody(fed *federation.Federation, number uint64, leaf tlog.Hash, proof Proof) []byte {
	return fmt.Appendf(nil, "%s\n%d\n%s\n", fed.Origin(), number+1, rootHash(leaf, proof))
}

func (r *Record) leafHash(fed *federation.Federation) tlog.Hash {
	return tlog.RecordHash(r.Leaf(fed))
}

// rootHash returns the Merkle root above a node, given the node's left siblings from the bottom up.
func rootHash(hash tlog.Hash, left Proof) tlog.Hash {
	for _, sibling := range left {
		hash = tlog.NodeHash(sibling, hash)
	}
	return hash
}
