package ledger

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/record"
)

var withPosts = record.Verdict{Outcome: record.Published, Participants: 2, Count: 2, Convicted: []uint32{3}, Sum: [32]byte{7}}

// decidedLedger returns a ledger in which round 2 has a verdict to publish.
func decidedLedger(t *testing.T) *testLedger {
	w := openedLedger(t, whole, 3)
	w.submit(Close{Round: 2}, five...)
	w.submit(VerdictVote{2, withPosts, nil}, five...)
	return w
}

func TestTrapFourOperatorsCannotVoidARound(t *testing.T) {
	w := decidedLedger(t)
	before := w.round(2).Record()
	w.submit(VoidVote{2}, 1, 2, 3, 7, 7)
	w.refuses(errNoEffect, VoidVote{2}, 1)
	w.clock = w.clock.Add(1000 * time.Hour) // nor can a timer
	w.submit(GiveUp{2}, seven...)
	if w.round(2).Aborted() {
		t.Fatal("four votes voided the round")
	}

	w.submit(VoidVote{2}, 4)
	want := before
	want.Outcome, want.Unrecovered = record.Voided, 2
	if got := w.round(2).Record(); !reflect.DeepEqual(got, want) {
		t.Errorf("the record is %+v, want %+v", got, want)
	}
}

func TestTrapARoundIsConfirmedOrVoidedAndNeverBoth(t *testing.T) {
	confirm, void := from(Opened{2, [32]byte{1}}, five...), from(VoidVote{2}, five...)
	for name, test := range map[string]struct {
		block     []Signed
		confirmed bool
	}{
		"confirmed first": {slices.Concat(void[:4], confirm, void[4:]), true},
		"voided first":    {slices.Concat(confirm[:4], void, confirm[4:]), false},
	} {
		w := decidedLedger(t)
		w.Apply(w.clock, test.block)
		w.Ledger = must.Get(Restore(w.fed.Federation, w.Snapshot()))
		w.refuses(errNoEffect, VoidVote{2}, 6)
		w.refuses(errNoEffect, Opened{2, [32]byte{1}}, 6)
		if r := w.round(2); r.Confirmed() != test.confirmed || r.Voided() == test.confirmed {
			t.Errorf("%s: confirmed is %v, and voided is %v", name, r.Confirmed(), r.Voided())
		}
	}
}

func TestARoundIsConfirmedByFiveEqualHashes(t *testing.T) {
	w := decidedLedger(t)
	w.submit(Opened{2, [32]byte{1}}, 1, 2)
	w.submit(Opened{2, [32]byte{2}}, 3, 4, 5, 6)
	w.refuses(errNoEffect, Opened{2, [32]byte{2}}, 1)
	if w.round(2).Confirmed() {
		t.Fatal("four equal hashes confirmed the round")
	}
	w.submit(Opened{2, [32]byte{2}}, 7)
	if w.round(2).RecordHash != [32]byte{2} {
		t.Errorf("the hash is %x", w.round(2).RecordHash)
	}

	if _, err := Parse(w.fed.Federation, Sign(w.fed.Federation, w.fed.Key(1), Opened{Round: 2})); err == nil {
		t.Error("a hash of zero was parsed")
	}
}

func TestOnlyARoundWithAVerdictToPublishCanBeConfirmedOrVoided(t *testing.T) {
	w := decidedLedger(t)
	w.submit(Close{Round: 3}, five...)
	for _, round := range []uint64{1, 3, 4, 9} { // aborted, closed, open and unknown
		w.refuses(errNoEffect, VoidVote{round}, 1)
		w.refuses(errNoEffect, Opened{round, [32]byte{1}}, 1)
	}
	vote := VerdictVote{3, record.Verdict{Outcome: record.Voided}, nil}
	if _, err := Parse(w.fed.Federation, Sign(w.fed.Federation, w.fed.Key(1), vote)); err == nil {
		t.Error("an audit's vote for a void round was parsed")
	}
}
