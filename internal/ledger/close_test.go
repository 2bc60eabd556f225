package ledger

import (
	"testing"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/record"
)

const seventh, lastTwo, lastThree = 0b1000000, 0b1100000, 0b1110000

func TestARoundIsOpenedOnlyIfThreeVouchForIt(t *testing.T) {
	for vouchers := range 6 {
		w := openedLedger(t, factored, 0)
		w.submit(Close{3, lastTwo}, five[:vouchers]...)
		w.submit(Close{3, lastThree}, five[vouchers:]...)
		w.reload()
		w.refuses(errNoEffect, Close{Round: 3}, five[4])
		w.refuses(errNoEffect, Close{3, AllAbsent}, five[0])
		w.submit(Close{Round: 2}, five...)
		stalled := vouchers < 3
		if r := w.round(3); r.Closed.IsZero() || r.Agreed != stalled || r.Verdict != nil {
			t.Fatalf("with %d vouchers, round 3 is %+v while round 2 is audited", vouchers, r)
		}
		w.submit(VerdictVote{3, published, nil}, five...)
		w.submit(VerdictVote{2, published, nil}, five...)
		if got := w.round(3).Verdict.Outcome; (got == record.Stalled) != stalled {
			t.Errorf("with %d vouchers, the round is %v", vouchers, got)
		}
	}
}

func TestAnAbsentServerCountsAsPassing(t *testing.T) {
	eachNamesTwo := []uint8{0b0110000, 0b1010000, 0b1100000, 0b0110000, 0b1000000}
	for name, c := range map[string]struct {
		passes      []int
		named       []uint8 // by the first voters; the others name nobody
		in, stalled bool
	}{
		"four passes and one absent":  {passes: five[:4], named: []uint8{seventh, seventh, seventh}, in: true},
		"three passes and two absent": {passes: five[:3], named: []uint8{lastTwo, lastTwo, AllAbsent}, in: true},
		"three passes and one absent": {passes: five[:3], named: []uint8{seventh, seventh, seventh, seventh, seventh}},
		"the absent one has passed":   {passes: []int{1, 2, 3, 7}, named: []uint8{seventh, seventh, seventh, seventh, seventh}},
		"two liars name it":           {passes: five[:4], named: []uint8{seventh, seventh}},
		"three are absent":            {passes: five[:4], named: eachNamesTwo, stalled: true},
		"three, and nobody waits":     {passes: five[:1], named: eachNamesTwo},
	} {
		w := openedLedger(t, whole, 300)
		w.pass(1, roster(2, dealers(1, 300, 0)), c.passes...)
		for i, absent := range append(c.named, 0, 0, 0)[:5] {
			if w.reload(); len(w.admitted(2)) > 0 {
				t.Errorf("%s: some are admitted before the close", name)
			}
			w.submit(Close{2, absent}, i+1)
		}
		if got := w.admitted(2); c.in && (len(got) != 300 || got[0].Stands) || !c.in && len(got) > 0 {
			t.Errorf("%s: %d are admitted", name, len(got))
		}
		if v := w.round(2).Verdict; (v != nil && v.Outcome == record.Stalled) != c.stalled {
			t.Errorf("%s: the verdict is %v", name, v)
		}
		w.wantStandingDealings()
	}
}

// Client 1 has two items that are owed, and client 2 is excluded meanwhile.
func TestWhoIsAdmittedBesideAnAbsentServer(t *testing.T) {
	w := openedLedger(t, whole, 2)
	w.pass(7, roster(2, dealers(1, 2, 0)), 5, 6, 7)
	first := w.pass(2, roster(2, dealers(1, 2, 1)), 1, 2, 3, 4)
	w.pass(1, roster(2, dealers(1, 2, 2)), 1, 2, 3, 4)
	w.client(2).ban = federation.Excluded
	w.submit(Close{2, 0b10000}, 1, 2, 3, 6, 7)
	if got := w.admitted(2); len(got) != 1 || got[0].Client != 1 || got[0].Batch != first.Answers[0].Batch {
		t.Errorf("it has admitted %v", got)
	}
}

// Two liars can pass a bare claim that is false. It must not stall a round.
func TestOnlyWhatNeedsFivePassesIsOwed(t *testing.T) {
	for _, o := range []federationtest.Options{factored, whole} {
		w := dealtLedger(t, o, 1)
		w.pass(1, roster(3, bare(1, 1, 3)), 1, 2)
		for i, absent := range []uint8{lastThree, lastThree, 0b0010000, 0b0100000, 0b1000000} {
			w.submit(Close{3, absent}, i+1)
		}
		if w.wantAdmitted(3); w.round(3).Agreed == w.factored() {
			t.Errorf("with %v tables the verdict is %v", o.Tables, w.round(3).Verdict)
		}
	}
}
