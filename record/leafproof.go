package record

import (
	"errors"
	"math/bits"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/lanternwall/lanternwall/federation"
)

// VerifyLeaf is [Round.VerifyForLog] for a round's leaf alone, as a tlog-proof has it. The leaf has the
// round's numbers, and only hashes of its posts. [Summarize] reads it.
func VerifyLeaf(fed *federation.Federation, number uint64, leaf []byte, proof Proof, checkpoint []byte) (signers []int, err error) {
	if len(proof) != bits.OnesCount64(number) {
		return nil, errors.New("the leaf's proof has the wrong length")
	}
	return verifyCheckpoint(fed, number, checkpointBody(fed, number, tlog.RecordHash(leaf), proof), checkpoint, VerifyCosignature)
}
