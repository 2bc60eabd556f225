package ledger

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"maps"
	"testing"
)

func TestPopulateGivesTheLedgerThatEnrolmentWould(t *testing.T) {
	enrolled, populated := newTestLedger(t, factored), newTestLedger(t, factored)
	put := func(serial, client uint32) error {
		key := [32]byte(secretKey(client).Public().(ed25519.PublicKey))
		return populated.Populate(populated.fed.Newsrooms[0].Key, maps.All(map[uint32][32]byte{serial: key}))
	}
	if first, again := put(7, 1), put(7, 2); first != nil || !errors.Is(again, ErrUsed) {
		t.Errorf("one invitation twice: %v, and then %v", first, again)
	}
	enrolled.submit(enrol(enrolled.fed.Invite(7).Enrol(secretKey(1))), 1)
	populated.Apply(populated.clock, nil)
	if put(8, 2) == nil {
		t.Error("a member was put in after the first block")
	}
	if !bytes.Equal(enrolled.Snapshot(), populated.Snapshot()) {
		t.Error("the ledgers differ")
	}
}

func TestPopulateRefusesAKeyTwice(t *testing.T) {
	w := newTestLedger(t, factored)
	if w.Populate(w.fed.Newsrooms[0].Key, maps.All(map[uint32][32]byte{1: {1}, 2: {1}})) == nil {
		t.Error("it took both")
	}
}
