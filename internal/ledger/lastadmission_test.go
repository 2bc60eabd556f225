package ledger

import (
	"crypto/ed25519"
	"testing"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/receipt"
	"github.com/lanternwall/lanternwall/internal/sys/must"
)

// These vectors were made by the last program that remembered no admissions.
func TestAnOlderLogReplaysToTheSameState(t *testing.T) {
	if !*update {
		checkVectors(t, "testdata/before-admissions.json", factored)
	}
}

func (w *testLedger) wantLast(n uint32, want receipt.Admission) {
	w.t.Helper()
	if got := w.LastAdmission(secretKey(n).Public().(ed25519.PublicKey)); got != want {
		w.t.Errorf("the last admission of member %d is %+v, want %+v", n, got, want)
	}
}

func TestTheLastAdmissionIsTheLatestRounds(t *testing.T) {
	w := withShortAbsence(t, 1)
	m := members(1, 1, 7)
	w.refuses(errNoEffect, oldHoldings{9, m}, 1)
	w.submit(Holdings{3, m}, 1, 2, 3, 4)
	w.wantLast(1, receipt.Admission{})
	w.submit(Holdings{3, m}, 5)
	w.submit(Holdings{2, members(1, 1, 8)}, five...)
	w.reload()
	w.wantLast(1, m[0].In(3))
	w.wantLast(2, receipt.Admission{})

	// Or a liar could be the fifth holder in the old form, which notes nothing.
	w.submit(enrol(w.fed.Invite(2).Enrol(secretKey(2))), 1)
	w.refuses(errNoEffect, oldHoldings{3, members(2, 2, 0)}, 7)
}

func TestTheLastAdmissionStaysWithTheKeyAndNotTheNumber(t *testing.T) {
	w := withShortAbsence(t, 2)
	w.publishRounds(1, 1, 2)
	last := members(1, 1, 2)[0].In(2)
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
	w.Ledger = must.Get(Restore(w.fed.Federation, w.NextEraSnapshot()))
	w.wantLast(1, last)
}
