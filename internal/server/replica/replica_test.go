package replica

import (
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/ledger"
)

func TestASnapshotThatLacksAMemberContradictsTheReplica(t *testing.T) {
	fed := federationtest.New(federationtest.Options{})
	enrolled := func(serials ...uint32) *ledger.Ledger {
		l := ledger.New(fed.Federation)
		for _, serial := range serials {
			e := ledger.Enrol{Enrolments: []federation.Enrolment{fed.Invite(serial).Enrol(fed.Key(int(serial)).Order)}}
			l.Apply(time.Unix(1, 0), []ledger.Signed{{From: 1, Statement: e}})
		}
		return l
	}
	r := New(fed.Federation)
	r.StartFrom(enrolled(1, 2))
	if !r.Contradicts(enrolled(1, 3, 4).Snapshot()) {
		t.Error("it would follow a history without its second member")
	}
	if r.Contradicts(enrolled(1, 2, 3).Snapshot()) || r.Contradicts([]byte("damaged")) {
		t.Error("it would stop without proof")
	}
}

func TestAForgerIsNotVerifiedAheadForTheRestOfTheRound(t *testing.T) {
	fed := federationtest.New(federationtest.Options{})
	r := New(fed.Federation)
	genuine := fed.Invite(1).Enrol(fed.Key(1).Order)
	forged := genuine
	forged.Serial++
	r.trustedFrom[2].Store(9)
	for server, e := range map[int]federation.Enrolment{1: genuine, 2: forged, 3: forged} {
		if _, err := r.Check(ledger.Sign(fed.Federation, fed.Key(server), ledger.Enrol{Enrolments: []federation.Enrolment{e}})); err != nil {
			t.Fatal(err) // a forgery must reach a block, where it bars its server
		}
	}
	if honest, liar := r.trustedFrom[0].Load(), r.trustedFrom[1].Load(); honest != 0 || liar != 1 {
		t.Errorf("they are trusted from rounds %d and %d", honest, liar)
	}
	if r.trustedFrom[2].Load() != 9 {
		t.Error("a known forger's enrolments were verified")
	}
}
