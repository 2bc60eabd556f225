package record_test

import (
	"strings"
	"testing"

	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/record"
	"github.com/lanternwall/lanternwall/record/recordtest"
)

func TestALeafVerifiesOnlyInItsPlace(t *testing.T) {
	fed := federationtest.New(federationtest.Options{})
	log := recordtest.New(fed)
	first, second := log.Publish("first"), log.Publish("second")
	leaf := second.Leaf(fed.Federation)
	if signers, err := record.VerifyLeaf(fed.Federation, 1, leaf, second.Proof, second.Checkpoint); err != nil || len(signers) < 5 {
		t.Error(signers, err)
	}
	if _, err := record.VerifyLeaf(fed.Federation, 1, first.Leaf(fed.Federation), second.Proof, second.Checkpoint); err == nil {
		t.Error("another round's leaf verifies")
	}
	third := log.Publish("third")
	if _, err := record.VerifyLeaf(fed.Federation, 2, third.Leaf(fed.Federation), nil, third.Checkpoint); err == nil || !strings.Contains(err.Error(), "wrong length") {
		t.Errorf("with no proof: %v", err)
	}
}
