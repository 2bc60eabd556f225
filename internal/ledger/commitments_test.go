package ledger

import (
	"bytes"
	"slices"
	"testing"

	"github.com/lanternwall/lanternwall/internal/batch"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/record"
)

// restore replaces the ledger with what its snapshot gives.
func (w *testLedger) restore() { w.Ledger = must.Get(Restore(w.fed.Federation, w.Snapshot())) }

// closedLedger returns a ledger of factored tables in which round 2 awaits its verdict.
func closedLedger(t *testing.T) *testLedger {
	w := openedLedger(t, factored, 0)
	w.submit(Close{Round: 2}, five...)
	return w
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
	w.submit(Commit{2, 1, [32]byte{3}}, 6, 2)
	w.submit(Commit{2, 0, [32]byte{1}}, 7, 3, 5, 2, 6)
	early := w.round(2)
	w.submit(Commit{2, 0, [32]byte{1}}, 1)
	w.restore()
	w.refuses(errNoEffect, Commit{2, 0, [32]byte{2}}, 7)
	w.submit(VerdictVote{2, published, nil}, five...)
	w.submit(Commit{2, 1, [32]byte{3}}, 1)
	w.restore()
	w.refuses(errNoEffect, Commit{2, 1, [32]byte{2}}, 6)
	if r := w.round(2); !slices.Equal(r.Commitments(0), commitmentsOf(1, 7, 3, 5, 2, 6, 1)) ||
		!slices.Equal(r.Commitments(1), commitmentsOf(3, 6, 2, 1)) || r.Commitments(2) != nil {
		t.Errorf("the hashes are %v", r.Commits)
	}
	if len(early.Commitments(0)) != 5 {
		t.Error("a view has changed")
	}
}

// Two liars vote rightly but commit to false points. The two honest servers
// whose votes came too late are then needed for five true points.
func TestTrapSixthAndSeventhHashesCount(t *testing.T) {
	w := closedLedger(t)
	w.Apply(w.clock, slices.Concat(from(VerdictVote{2, published, nil}, seven...), from(Commit{2, 0, [32]byte{1}}, 1, 2, 3, 4, 5, 6)))
	w.refuses(errNoEffect, VerdictVote{2, published, nil}, 7)
	w.submit(Opened{2, [32]byte{1}}, 1, 2, 3, 4)
	w.submit(Commit{2, 0, [32]byte{1}}, 7)
	if got := w.round(2).Commitments(0); !slices.Equal(got, commitmentsOf(1, seven...)) {
		t.Errorf("the hashes are %v", got)
	}
}

// Round 2 waits, so round 3 ends without being final.
func TestHashesLastFromTheCloseToTheEnd(t *testing.T) {
	for name, end := range map[string][]Statement{
		"too few":   {VerdictVote{3, record.Verdict{Outcome: record.TooFew}, nil}},
		"given up":  {GiveUp{3}},
		"confirmed": {VerdictVote{3, published, nil}, Opened{3, [32]byte{1}}},
		"voided":    {VerdictVote{3, published, nil}, VoidVote{3}},
	} {
		w := closedLedger(t)
		w.submit(VerdictVote{2, published, nil}, five...)
		w.refuses(errNoEffect, Commit{Round: 3}, 1)
		w.submit(Close{Round: 3}, five...)
		for i, e := range end {
			w.submit(Commit{Round: 3}, i+1)
			if len(w.round(3).Commitments(0)) != i+1 {
				t.Errorf("%s: a hash was not taken before %T", name, e)
			}
			w.submit(e, five...)
		}
		w.refuses(errNoEffect, Commit{Round: 3}, 7)
		if r := w.round(3); len(r.Commits) > 0 || !r.Ended() {
			t.Errorf("%s: the round is %+v", name, r)
		}
	}
}

// Commits are urgent, and every snapshot has them.
func TestALiarCannotCommitToMoreRevealsThanARoundCanHave(t *testing.T) {
	for _, c := range []struct{ admitted, slice, reveals int }{
		{0, SliceSize, 2}, {1, SliceSize, 3}, {SliceSize, SliceSize, 3}, {SliceSize + 1, SliceSize, 4}, {9, 4, 5},
	} {
		w := openedLedger(t, factored, c.admitted)
		for part := range slices.Chunk(dealers(1, uint32(c.admitted), 0), batch.MaxItems) {
			w.pass(1, roster(2, part), five...)
		}
		w.submit(Close{Round: 2}, five...)
		if w.restore(); c.slice != SliceSize {
			w.SetSliceSize(c.slice)
		}
		w.submit(Commit{Round: 2, Reveal: c.reveals - 1}, 7)
		w.refuses(errNoEffect, Commit{Round: 2, Reveal: c.reveals}, 7)
		if r := w.round(2); len(r.Commitments(c.reveals-1)) != 1 || r.MaxReveals != c.reveals || r.NumFacts() != CheckFact(c.reveals-1, 7)+1 {
			t.Errorf("%+v: %d reveals and %d facts", c, r.MaxReveals, r.NumFacts())
		}
	}
}

func TestAFactoredRoundHasNoAuditedAndNoCount(t *testing.T) {
	w := closedLedger(t)
	w.refuses(errNoEffect, audited, 1)
	for _, v := range []record.Verdict{
		{Outcome: record.Overfull}, {Outcome: record.Published, Count: 1}, {Outcome: record.Published, Unrecovered: 1},
	} {
		w.refuses(errNoEffect, VerdictVote{2, v, nil}, 1)
	}
}

// Servers index arrays by what the lists say.
func TestSnapshotListsEachServerOnce(t *testing.T) {
	for _, server := range []byte{0, 3, 8} {
		w := closedLedger(t)
		mark := [32]byte([]byte("the hash that follows the server"))
		w.submit(Commit{Round: 2}, 3)
		w.submit(Commit{2, 0, mark}, 4)
		snapshot := w.Snapshot()
		snapshot[bytes.Index(snapshot, mark[:])-1] = server
		if _, err := Restore(w.fed.Federation, snapshot); err == nil {
			t.Errorf("restored hashes of servers 3 and %d", server)
		}
	}
}
