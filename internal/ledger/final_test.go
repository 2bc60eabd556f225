package ledger

import (
	"bytes"
	"crypto/sha256"
	"reflect"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/record"
)

// heldUp has round 3 confirmed, while round 2 is still being opened.
func heldUp(w *testLedger) *testLedger {
	for n := uint64(2); n <= 3; n++ {
		w.submit(Close{Round: n}, five...)
		w.submit(VerdictVote{n, published, nil}, five...)
	}
	w.confirm(3)
	w.restore()
	return w
}

// A server that signed round 3 now would sign other terms than a slower one.
func TestTrapARoundThatEndsEarlyIsNotFinal(t *testing.T) {
	for _, o := range []federationtest.Options{factored, whole} {
		w := heldUp(openedLedger(t, o, 0))
		w.refuses(errNoEffect, Published{2}, 1)
		if a, b := w.round(2), w.round(3); a.Final || !a.PreviousFinal || !b.Ended() || b.Final || b.PreviousFinal ||
			w.NumFinal() != 2 || w.NextToClose() != 4 || len(w.Rounds()) != 4 {
			t.Fatalf("the rounds are %+v", w.Rounds())
		}
		opened := new(w.round(3).Record()).Marshal()

		w.clock = w.clock.Add(time.Hour)
		w.confirm(2)
		a, b := w.round(2), w.round(3)
		if left := a.Next.Deadline.Sub(w.clock); !a.Final || !b.Final || w.NumFinal() != 4 ||
			left < w.fed.Period || left >= 2*w.fed.Period || b.Next.Deadline.Sub(a.Next.Deadline) != w.fed.Period {
			t.Errorf("the rounds are %+v and %+v", a, b)
		}
		if !bytes.Equal(opened, new(b.Record()).Marshal()) {
			t.Error("the bytes that Opened covers depend on the terms")
		}
	}
}

func TestFactoredTermsHaveNoCapacity(t *testing.T) {
	w := openedLedger(t, factored, 7000)
	for i, outcome := range []record.Outcome{record.Published, record.TooFew} {
		if r := w.finish(uint64(2+i), record.Verdict{Outcome: outcome}); r.Terms.Capacity != 0 || r.Next.Capacity != 0 || r.Next.Chance != record.Certain {
			t.Errorf("round %d has the terms %+v, and gives %+v", r.Number, r.Terms, r.Next)
		}
	}
}

func TestEveryNumberCanBeTakenWithFactoredTables(t *testing.T) {
	w := openedLedger(t, factored, 0)
	w.leases.size = MaxClients - 1
	if w.nextNumber() != MaxClients || record.MaxPosts < record.MaxCrowd {
		t.Errorf("the next number is %d, and a record has room for %d posts", w.nextNumber(), record.MaxPosts)
	}
}

// Both of the era's last rounds have their verdicts before the change carries.
func TestTrapAnEraFreezesOnlyWhenItsLastRoundIsFinal(t *testing.T) {
	for _, o := range []federationtest.Options{factored, whole} {
		w := heldUp(openedLedger(t, o, 0))
		w.submit(ChangeVote{federation.Change{Period: time.Minute, MinCrowd: 1}, epoch.Add(time.Hour)}, five...)
		w.submit(Commit{Round: 2}, 1)
		if s, _ := w.Succession(); w.Frozen() || s.First != 4 || s.SnapshotHash != [32]byte{} || w.factored() && len(w.round(2).Commits) == 0 {
			t.Fatalf("the succession is %+v, and round 2 is %+v", s, w.round(2))
		}
		w.submit(VoidVote{2}, five...)
		w.submit(Published{3}, 1)
		w.restore()
		s, _ := w.Succession()
		if r := w.round(3); !w.Frozen() || !r.Final || !r.Next.None() || s.SnapshotHash != sha256.Sum256(w.NextEraSnapshot()) || w.PublishedBy(1) != 4 {
			t.Errorf("the succession is %+v, and round 3 is %+v", s, r)
		}
	}
}

func TestTheTimeIsSetBackWhileNoRoundIsOpen(t *testing.T) {
	w := openedLedger(t, factored, 0)
	now := w.clock.Add(time.Minute)
	w.clock = w.clock.Add(year)
	w.submit(Close{Round: 2}, five...)
	w.submit(GiveUp{2}, five...)
	w.submit(Close{Round: 3}, five...)
	w.submit(GiveUp{3}, five...)
	for n := uint64(4); n <= 5; n++ { // their deadlines are a year ahead
		w.submit(Close{Round: n}, five...)
		w.submit(VerdictVote{n, published, nil}, five...)
	}
	w.submit(w.clockVote(now), five...)
	w.restore()
	w.confirm(5)
	w.confirm(4)
	period, first := w.fed.Period, w.round(6).Terms.Deadline
	if left := first.Sub(now); left < period || left > 2*period || w.round(7).Terms.Deadline.Sub(first) != period {
		t.Errorf("the next rounds are due at %v and %v", first, w.round(7).Terms.Deadline)
	}
}

func TestTrapLargestRoundSurvivesLogAndSnapshot(t *testing.T) {
	w := openedLedger(t, factored, 0)
	v := convicting(record.MaxConvicted)
	vote, pieces := NewVote(2, v)
	logged := func(e Statement) Statement {
		return must.Get(Parse(w.fed.Federation, Sign(w.fed.Federation, w.fed.Key(1), e))).Statement
	}
	w.submit(Close{Round: 2}, five...)
	w.submit(logged(vote), five...)
	for _, piece := range pieces {
		w.submit(logged(piece), 1)
	}
	if w.restore(); !reflect.DeepEqual(w.round(2).Verdict, &v) {
		t.Error("the verdict has changed")
	}
}
