package record_test

import (
	"testing"

	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/record/recordtest"
)

func TestAHeadNeedsFiveTrueCosignatures(t *testing.T) {
	fed := federationtest.New(federationtest.Options{})
	log := recordtest.New(fed)
	log.Publish("one")
	head := log.Publish("two").Brief(fed.Federation).Head(fed.Federation)
	if err := head.Verify(fed.Federation); err != nil {
		t.Fatal(err)
	}
	later, altered := head, head
	later.Round++
	altered.Root[0] ^= 1
	ofFour := log.Sign(log.Record(), 1, 2, 3, 4).Brief(fed.Federation).Head(fed.Federation)
	if later.Verify(fed.Federation) == nil || altered.Verify(fed.Federation) == nil || ofFour.Verify(fed.Federation) == nil {
		t.Error("a false head verifies")
	}
}
