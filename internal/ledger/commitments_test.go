package ledger

import (
	"bytes"
	"slices"
	"testing"

	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/record"
)

// restore replaces the ledger with what its snapshot gives.
func (w *testLedger) restore() { w.Ledger = must.Get(Restore(w.fed.Federation, w.Snapshot())) }

// closedLedger returns a ledger of factored tables in which round 2 awaits its verdict.
func closedLedger(t *testing.T) *testLedger {
	w := openedLedger(t, factored, 0)
	w.submit(Close{2}, five...)
	return w
}

func (w *testLedger) texts(v record.Verdict, hash byte) CommitTexts {
	return CommitTexts{2, VerdictVote{2, v}.Ballot(w.fed.Federation), [32]byte{hash}}
}

func commitmentsOf(hash byte, servers ...int) (list []Commitment) {
	for _, n := range servers {
		list = append(list, Commitment{n, [32]byte{hash}})
	}
	return list
}

// Once five hashes are in, a check's coin is opened. A liar who could then
// change its hash, or get in among the five, would add an error that the check misses.
func TestTrapFirstHashesStayInLogOrder(t *testing.T) {
	w := closedLedger(t)
	w.submit(CommitTags{2, [32]byte{1}}, 7, 3, 5, 2, 6)
	w.restore()
	w.refuses(errNoEffect, CommitTags{2, [32]byte{2}}, 7)
	w.submit(CommitTags{2, [32]byte{1}}, 1)
	w.submit(w.texts(published, 1), 6, 2)
	w.refuses(errNoEffect, w.texts(published, 2), 6)
	w.restore()
	w.submit(VerdictVote{2, published}, five...)
	w.submit(w.texts(published, 1), 1)
	w.restore()
	w.refuses(errNoEffect, w.texts(published, 2), 6)
	if r := w.round(2); !slices.Equal(r.Tags, commitmentsOf(1, 7, 3, 5, 2, 6, 1)) || !slices.Equal(r.Texts, commitmentsOf(1, 6, 2, 1)) {
		t.Errorf("tags %v, texts %v", r.Tags, r.Texts)
	}
}

// Two liars vote rightly but commit to false points. The two honest servers
// whose votes came too late are then needed for five true points.
func TestTrapSixthAndSeventhHashesCount(t *testing.T) {
	w := closedLedger(t)
	w.Apply(w.clock, slices.Concat(from(VerdictVote{2, published}, seven...), from(w.texts(published, 1), 1, 2, 3, 4, 5, 6)))
	w.refuses(errNoEffect, VerdictVote{2, published}, 7)
	w.submit(Published{2}, 1, 2, 3, 4)
	w.submit(w.texts(published, 1), 7)
	if !slices.Equal(w.round(2).Texts, commitmentsOf(1, seven...)) {
		t.Errorf("texts %v", w.round(2).Texts)
	}
}

func TestTrapHashUnderALosingBallotHoldsNoPlace(t *testing.T) {
	w := closedLedger(t)
	other := published
	other.Count++
	w.submit(w.texts(other, 2), 7)
	w.refuses(errNoEffect, w.texts(published, 1), 7) // one early hash each
	w.submit(w.texts(published, 1), five...)
	if len(w.round(2).Texts) > 0 {
		t.Error("hashes are shown before any ballot has won")
	}
	w.submit(VerdictVote{2, published}, five...)
	w.refuses(errNoEffect, w.texts(other, 2), 7) // a replay must not use up its one hash
	w.submit(w.texts(published, 1), 7)
	if !slices.Equal(w.round(2).Texts, commitmentsOf(1, 1, 2, 3, 4, 5, 7)) {
		t.Errorf("texts %v", w.round(2).Texts)
	}
}

// Five votes alike are not yet a verdict while an earlier round has none.
func TestHashesOfTextsWaitForTheRoundBefore(t *testing.T) {
	w := closedLedger(t)
	w.submit(Close{3}, five...)
	w.submit(VerdictVote{3, published}, five...)
	w.submit(CommitTexts{3, VerdictVote{3, published}.Ballot(w.fed.Federation), [32]byte{1}}, five...)
	w.submit(w.texts(published, 2), 6)
	if len(w.round(3).Texts) > 0 {
		t.Error("hashes are shown before the verdict")
	}
	w.submit(VerdictVote{2, published}, five...)
	if a, b := w.round(2).Texts, w.round(3).Texts; !slices.Equal(a, commitmentsOf(2, 6)) || !slices.Equal(b, commitmentsOf(1, five...)) {
		t.Errorf("texts %v, then %v", a, b)
	}
}

func TestAbortedRoundHasNoHashesOfTexts(t *testing.T) {
	overfull := record.Verdict{Outcome: record.Overfull}
	for _, end := range []Statement{VerdictVote{2, overfull}, GiveUp{2}} {
		w := closedLedger(t)
		w.submit(w.texts(overfull, 1), 1)
		w.submit(w.texts(published, 1), 2)
		w.submit(end, five...)
		w.refuses(errNoEffect, w.texts(*w.round(2).Verdict, 1), 3)
		if texts := w.round(2).Texts; len(texts) > 0 {
			t.Errorf("after %T: texts %v", end, texts)
		}
	}
}

func TestHashesAreTakenOnlyInTheirTime(t *testing.T) {
	w := openedLedger(t, factored, 0)
	both := []Statement{CommitTags{Round: 2}, w.texts(published, 1)}
	refuseBoth := func(w *testLedger) {
		t.Helper()
		for _, e := range both {
			w.refuses(errNoEffect, e, 1)
		}
	}
	refuseBoth(w)
	w.submit(Close{2}, five...)
	w.submit(VerdictVote{2, published}, five...)
	w.refuses(errNoEffect, CommitTags{Round: 2}, 1)
	w.submit(Published{2}, five...)
	refuseBoth(w)

	w = openedLedger(t, whole, 0)
	w.submit(Close{2}, five...)
	refuseBoth(w)
}

// Servers index arrays by what the lists say.
func TestSnapshotListsEachServerOnce(t *testing.T) {
	for _, server := range []byte{0, 3, 8} {
		w := closedLedger(t)
		mark := [32]byte([]byte("the hash that follows the server"))
		w.submit(CommitTags{Round: 2}, 3)
		w.submit(CommitTags{2, mark}, 4)
		snapshot := w.Snapshot()
		snapshot[bytes.Index(snapshot, mark[:])-1] = server
		if _, err := Restore(w.fed.Federation, snapshot); err == nil {
			t.Errorf("restored hashes of servers 3 and %d", server)
		}
	}
}
