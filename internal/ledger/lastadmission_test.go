package ledger

import (
	"crypto/ed25519"
	"slices"
	"testing"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/sys/must"
)

func admissionOf(round uint64, client uint32, name byte) submission.Admission {
	return submission.Admission{Round: round, Header: bare(client, client, name)[0].Name}
}

func (w *testLedger) wantLast(n uint32, want submission.Admission) {
	w.t.Helper()
	if got := w.LastAdmission(secretKey(n).Public().(ed25519.PublicKey)); got != want {
		w.t.Errorf("the last admission of member %d is %+v, want %+v", n, got, want)
	}
}

func TestTheLastAdmissionIsTheLatestRounds(t *testing.T) {
	w := withShortAbsence(t, 1)
	w.auditRound()
	later := w.pass(1, roster(4, dealers(1, 1, 7)), 1, 2, 3, 4)
	w.wantLast(1, submission.Admission{})
	w.submit(later, 5)
	w.pass(1, roster(3, dealers(1, 1, 8)), five...)
	w.reload()
	w.wantLast(1, admissionOf(4, 1, 7))
	w.wantLast(2, submission.Admission{})
}

// auditRound publishes an empty round, by way of its audit.
func (w *testLedger) auditRound() {
	round := w.NextToClose()
	w.submit(Close{Round: round}, five...)
	w.submit(Audited{round, audited.Hash}, five...)
	w.finish(round, published)
}

// Or a folder that is restored in that time would publish its post a second time.
func TestAnAdmissionIsNamedBeforeTheFirstAudit(t *testing.T) {
	w := withShortAbsence(t, 3)
	w.pass(1, roster(3, dealers(2, 2, 8)), five...)
	w.pass(1, roster(2, dealers(1, 2, 7)), five...)
	w.submit(Close{Round: 2}, five...)
	before := w.Snapshot()
	w.wantLast(1, admissionOf(2, 1, 7))
	w.wantLast(2, admissionOf(3, 2, 8))
	w.wantLast(3, submission.Admission{})
	if !slices.Equal(w.Snapshot(), before) {
		t.Error("asking has changed the ledger")
	}
}

func TestTheLastAdmissionStaysWithTheKeyAndNotTheNumber(t *testing.T) {
	w := withShortAbsence(t, 2)
	w.auditRound()
	w.publishRounds(1, 1, 2)
	last := admissionOf(3, 1, 3)
	w.publishRounds(2*quarantineRounds+maxUnpublished, 2)
	w.submit(enrol(w.fed.Invite(3).Enrol(secretKey(3))), 1)
	if number, _ := w.member(3); number != 1 {
		t.Fatalf("the newcomer has number %d, and not the expired member's", number)
	}
	w.wantLast(3, submission.Admission{})
	w.publishRounds(1, 3)
	w.wantLast(1, last)
	w.submit(w.rejoin(1), 1)
	w.wantLast(1, last)

	w.succession = &federation.Succession{First: w.NextToClose()}
	w.Ledger = must.Get(NewEra(w.fed.Federation, w.NextEraSnapshot()))
	w.wantLast(1, last)
}
