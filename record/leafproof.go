package record

import (
	"errors"
	"fmt"
	"math/bits"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/lanternwall/lanternwall/federation"
)

// ErrUnknownSigner is returned by [VerifyLeaf] if three cosignatures are good, and another is not.
// A true proof looks so to a federation file from before a server was replaced.
var ErrUnknownSigner = errors.New("made with a key that this federation file lacks")

// VerifyLeaf is [Round.VerifyForLog] for a round's leaf alone, as a tlog-proof has it. The leaf has the
// round's numbers, and only hashes of its posts. [Summarize] reads it.
func VerifyLeaf(fed *federation.Federation, number uint64, leaf []byte, proof Proof, checkpoint []byte) (signers []int, err error) {
	if len(proof) != bits.OnesCount64(number) {
		return nil, errors.New("the leaf's proof has the wrong length")
	}
	want := checkpointBody(fed, number, tlog.RecordHash(leaf), proof)
	return verifyCheckpoint(fed, number, want, checkpoint, func(era *federation.Federation, server int, body, lines []byte) error {
		err := VerifyCosignature(era, server, body, lines)
		if err == nil {
			return nil
		}
		if _, vouched := signedByThree(era, checkpoint); vouched {
			return fmt.Errorf("%w, or %w", err, ErrUnknownSigner)
		}
		return err
	})
}
