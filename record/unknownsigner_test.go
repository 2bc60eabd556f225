package record_test

import (
	"errors"
	"testing"

	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/record"
	"github.com/lanternwall/lanternwall/record/recordtest"
)

func TestALeafMayBeOfALaterEraOnlyWithThreeKnownSigners(t *testing.T) {
	old := federationtest.New(federationtest.Options{})
	log := recordtest.New(old)
	log.Publish("first")
	for replaced := 1; replaced <= 3; replaced++ {
		log.Federation = log.Federation.Replaced(replaced, uint64(replaced))
		r := log.Add(log.Record("later"), 1, 2, 3, 4, 5)
		_, err := record.VerifyLeaf(old.Federation, r.Number, r.Leaf(log.Federation.Federation), r.Proof, r.Checkpoint)
		if err == nil || errors.Is(err, record.ErrUnknownSigner) != (replaced < 3) {
			t.Errorf("with %d of five signers replaced: %v", replaced, err)
		}
	}
}
