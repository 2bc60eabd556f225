package ledger

import (
	"crypto/ed25519"
	"slices"
	"testing"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/receipt"
	"github.com/lanternwall/lanternwall/internal/sys/must"
)

func (w *testLedger) wantLast(n uint32, want receipt.Admission) {
	w.t.Helper()
	if got := w.LastAdmission(secretKey(n).Public().(ed25519.PublicKey)); got != want {
		w.t.Errorf("the last admission of member %d is %+v, want %+v", n, got, want)
	}
}

func TestTheLastAdmissionIsTheLatestRounds(t *testing.T) {
	w := withShortAbsence(t, 1)
	w.auditRound()
	m := members(1, 1, 7)
	w.submit(Holdings{4, m}, 1, 2, 3, 4)
	w.wantLast(1, receipt.Admission{})
	w.submit(Holdings{4, m}, 5)
	w.submit(Holdings{3, members(1, 1, 8)}, five...)
	w.reload()
	w.wantLast(1, m[0].In(4))
	w.wantLast(2, receipt.Admission{})
}

// auditRound publishes an empty round, by way of its audit.
func (w *testLedger) auditRound() {
	round := w.NextToClose()
	w.submit(Close{round}, five...)
	w.submit(Audited{round, audited.Hash}, five...)
	w.finish(round, published)
}

// Or a folder that is restored in that time would publish its post a second time.
func TestAnAdmissionIsNamedBeforeTheFirstAudit(t *testing.T) {
	w := withShortAbsence(t, 3)
	w.submit(Holdings{3, members(2, 2, 8)}, five...)
	w.submit(Holdings{2, members(1, 2, 7)}, five...)
	w.submit(Close{2}, five...)
	before := w.Snapshot()
	w.wantLast(1, members(1, 1, 7)[0].In(2))
	w.wantLast(2, members(2, 2, 8)[0].In(3))
	w.wantLast(3, receipt.Admission{})
	if !slices.Equal(w.Snapshot(), before) {
		t.Error("asking has changed the ledger")
	}
}

func TestTheLastAdmissionStaysWithTheKeyAndNotTheNumber(t *testing.T) {
	w := withShortAbsence(t, 2)
	w.auditRound()
	w.publishRounds(1, 1, 2)
	last := members(1, 1, 3)[0].In(3)
	w.publishRounds(2*quarantineRounds+maxUnpublished, 2)
	w.submit(enrol(w.fed.Invite(3).Enrol(secretKey(3))), 1)
	if number, _ := w.member(3); number != 1 {
		t.Fatalf("the newcomer has number %d, and not the expired member's", number)
	}
	w.wantLast(3, receipt.Admission{})
	w.publishRounds(1, 3)
	w.wantLast(1, last)
	w.submit(w.rejoin(1), 1)
	w.wantLast(1, last)

	w.succession = &federation.Succession{First: w.NextToClose()}
	w.Ledger = must.Get(NewEra(w.fed.Federation, w.NextEraSnapshot()))
	w.wantLast(1, last)
}
