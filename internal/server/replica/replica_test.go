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
