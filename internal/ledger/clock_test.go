package ledger

import (
	"bytes"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/record"
)

const year = 365 * 24 * time.Hour

// ledgerAhead returns a ledger whose log has jumped a year ahead, and the true time. Round 3 has a
// true deadline, and round 4 a wrong one.
func ledgerAhead(t *testing.T) (w *testLedger, now time.Time) {
	w = openedLedger(t, federationtest.Options{}, 3)
	now, w.clock = w.clock.Add(time.Minute), w.clock.Add(year)
	w.submit(Close{Round: 2}, five...)
	w.submit(GiveUp{2}, five...)
	if ahead := w.round(4).Terms.Deadline.Sub(now); ahead < year/2 {
		t.Fatalf("round 4 is due in %v", ahead)
	}
	return w, now
}

func (w *testLedger) clockVote(clock time.Time) ClockVote {
	vote, _ := w.ClockVote(1, clock)
	return vote
}

func TestFiveServersSetTheTimeBack(t *testing.T) {
	w, now := ledgerAhead(t)
	w.submit(Close{Round: 3}, 1, 2, 3, 4) // by wrong clocks
	announced := w.round(2).Next.Deadline
	honest := w.clockVote(now)
	w.submit(w.clockVote(now.Add(-10*year)), 1, 2)
	w.submit(honest, 3, 4, 4)
	w.restore()
	if !w.Now().Equal(w.clock) || w.NextToClose() != 3 {
		t.Fatalf("four servers have set the time to %v", w.Now())
	}
	w.submit(honest, 5)
	w.restore()
	if !w.Now().Equal(now) || !w.LogTime(now).Equal(w.clock) {
		t.Fatalf("the time is %v, and the log's %v", w.Now(), w.LogTime(now))
	}
	for n := uint64(3); n <= 4; n++ {
		if v := w.round(n).Verdict; v == nil || v.Outcome != record.Stalled {
			t.Errorf("round %d has the verdict %v", n, v)
		}
	}
	if !w.round(2).Next.Deadline.Equal(announced) {
		t.Error("a record has changed")
	}
	period, first := w.fed.Period, w.round(5).Terms.Deadline
	if left := first.Sub(now); left < period || left > 2*period || w.round(6).Terms.Deadline.Sub(first) != period {
		t.Errorf("the next rounds are due at %v and %v", first, w.round(6).Terms.Deadline)
	}

	// A year on, the old votes are right in everything but their offset.
	w.clock = w.LogTime(honest.Expires.Add(-time.Second))
	w.submit(honest, five...)
	if want := honest.Expires.Add(-time.Second); !w.Now().Equal(want) || w.NextToClose() != 5 {
		t.Errorf("the time is %v, want %v", w.Now(), want)
	}
}

func TestClockVotesCountOnlyForAPresentTrouble(t *testing.T) {
	w, now := ledgerAhead(t)
	before := w.Snapshot()
	lasting := w.clockVote(now)
	lasting.Expires = lasting.Expires.Add(time.Millisecond)
	w.refuses(errNoEffect, lasting, 1)
	w.refuses(errNoEffect, w.clockVote(w.Now().Add(-MaxClockLead)), 1)
	if w.submit(lasting, five...); !bytes.Equal(w.Snapshot(), before) {
		t.Error("the ledger has changed")
	}
	if _, due := w.ClockVote(1, w.Now()); due {
		t.Error("a server whose clock agrees would vote")
	}

	old := w.clockVote(now)
	w.submit(old, 1, 2, 3, 4)
	w.clock = w.clock.Add(clockVoteLife)
	w.submit(old, five...)
	w.submit(w.clockVote(now), 5)
	if !w.Now().Equal(w.clock) {
		t.Error("lapsed votes have counted")
	}
}

func TestTheLastRoundOfAnEraEndsWhenTheTimeIsSetBack(t *testing.T) {
	w, now := ledgerAhead(t)
	change, _ := w.changeVote(7)
	w.submit(change, five...)
	w.submit(Close{Round: 3}, five...)
	w.submit(GiveUp{3}, five...)
	w.submit(w.clockVote(now), five...)
	if !w.Frozen() || w.NextToClose() != 5 {
		t.Errorf("frozen is %v, and round %d is next to close", w.Frozen(), w.NextToClose())
	}
	if w.Ledger, _ = NewEra(w.fed.Federation, w.NextEraSnapshot()); !w.Now().Equal(now) || !w.LogTime(now).Equal(now) {
		t.Errorf("the next era begins at %v, and its log at %v", w.Now(), w.LogTime(now))
	}
}

func TestAServerHasOneClockVotePending(t *testing.T) {
	w, now := ledgerAhead(t)
	first := w.clockVote(now)
	w.submit(first, 1)
	w.refuses(errNoEffect, first, 1)
	w.clock = w.clock.Add(time.Second)
	w.Apply(w.clock, nil)
	second, due := w.ClockVote(1, now)
	if due {
		t.Error("an honest server would vote again after every block")
	}
	w.restore()
	w.refuses(errNoEffect, second, 1)
	w.clock = second.Expires
	w.Apply(w.clock, nil)
	w.refuses(errNoEffect, second, 1)
}

// Three operators' votes lapse. Three clocks then fall back, and two liars add their own and replay the votes.
func TestALapsedVoteStaysLapsedWhenClocksFallBack(t *testing.T) {
	w := openedLedger(t, federationtest.Options{}, 3)
	then := w.clock
	change, _ := w.changeVote(7)
	w.submit(change, 1, 2, 3)
	w.clock = change.Expires
	w.Apply(w.clock, nil)
	w.submit(w.clockVote(then), 3, 4, 5, 6, 7)
	w.submit(change, 1, 2, 3, 6, 7)
	if _, carried := w.Succession(); carried {
		t.Error("lapsed votes have carried a change")
	}
}

func TestOperatorsCanVoteAfterTheTimeIsSetBack(t *testing.T) {
	w, now := ledgerAhead(t)
	w.submit(w.clockVote(now), five...)
	change, _ := w.changeVote(7)
	change.Expires = now.Add(time.Hour)
	w.submit(change, five...)
	change.Expires = change.Expires.Add(time.Duration(w.VoteLead()) * time.Millisecond)
	w.submit(change, 1, 2, 3, 4)
	if _, carried := w.Succession(); carried || len(w.ChangeMotions()) != 1 {
		t.Fatalf("carried is %v, and the motions are %v", carried, w.ChangeMotions())
	}
	w.clock = w.LogTime(now.Add(time.Hour))
	if w.Apply(w.clock, nil); len(w.ChangeMotions()) > 0 {
		t.Error("the votes last over an hour")
	}
}

// Two liars propose a block with their own keys and three others. Without them, no round could then admit anyone.
func TestTheFoundingWaitsForAllSevenKeys(t *testing.T) {
	for _, lastTwoCome := range []bool{true, false} {
		w := newTestLedger(t, federationtest.Options{})
		if w.submit(SealingKey{1, []byte{1}}, five...); len(w.Rounds()) > 0 {
			t.Fatal("it has opened with five keys")
		}
		if lastTwoCome {
			w.submit(SealingKey{1, []byte{1}}, seven...)
		} else {
			w.Apply(w.clock.Add(max(minKeyWait, w.fed.Period)), nil)
		}
		if len(w.Rounds()) == 0 {
			t.Error("it has not opened")
		}
	}
}
