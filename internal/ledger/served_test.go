package ledger

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/record"
)

const day = 24 * time.Hour

var daily = federationtest.Options{Tables: federation.Factored, Period: day}

// serveWith lets some time go by, in which those servers serve. The statements of the others are what more returns.
func (w *testLedger) serveWith(d time.Duration, more func() []Signed, servers ...int) {
	for end := w.clock.Add(d); w.clock.Before(end); {
		w.Ledger.Apply(w.clock, slices.Concat(from(w.Able(true), servers...), more()))
		w.clock = w.clock.Add(min(10*time.Second, end.Sub(w.clock)))
		w.Ledger.Apply(w.clock, nil)
	}
	w.reload()
}

func (w *testLedger) serve(d time.Duration, servers ...int) {
	w.serveWith(d, func() []Signed { return nil }, servers...)
}

func TestTrapALongRoundIsJudgedByTheShareThatWasLost(t *testing.T) {
	for name, c := range map[string]struct {
		trouble func(*testLedger)
		stalls  bool
	}{
		"an hour without blocks": {func(w *testLedger) { w.clock = w.clock.Add(time.Hour) }, false},
		"two hours without":      {func(w *testLedger) { w.clock = w.clock.Add(2 * time.Hour) }, true},
		"two hours with four":    {func(w *testLedger) { w.serve(2*time.Hour, 1, 2, 3, 4) }, true},
		"every server away in turn": {func(w *testLedger) {
			for i := range 6 {
				w.serve(3*time.Hour, slices.Delete(slices.Clone(seven), i, i+2)...)
			}
		}, false},
		"many short breaks": {func(w *testLedger) {
			for range 24 {
				w.serve(5*time.Minute, 1, 2)
				w.serve(5*time.Minute, five...)
			}
		}, true},
		"three that judge, and turn clients away": {func(w *testLedger) {
			w.serveWith(2*time.Hour, func() []Signed { return from(w.Able(false), 5, 6, 7) }, 1, 2, 3, 4)
		}, true},
	} {
		w := openedLedger(t, daily, 0)
		for _, round := range []uint64{2, 3} { // the time before a round began counts neither for it nor against it
			if w.serve(time.Hour, seven...); round == 3 {
				c.trouble(w)
			}
			w.serve(w.round(round).Terms.Deadline.Sub(w.clock), five...)
			w.submit(Close{Round: round}, five...)
			if stalled := w.round(round).Agreed; stalled != (c.stalls && round == 3) {
				t.Errorf("%s: round %d is stalled: %v", name, round, stalled)
			}
		}
	}
}

func TestAbleCountsOnceAndOnlyWhileItIsNew(t *testing.T) {
	short := openedLedger(t, factored, 0)
	short.refuses(errNoEffect, short.Able(true), 1)
	w := openedLedger(t, daily, 0)
	w.serve(time.Minute)
	w.refuses(errNoEffect, Able{w.clock.Add(time.Millisecond), true}, 1)
	w.refuses(errNoEffect, Able{w.clock.Add(-ableFor), true}, 1)
	w.submit(Able{w.clock.Add(-ableGap / 2), true}, 1)
	w.refuses(errNoEffect, w.Able(true), 1)
}

// Those who passed it may all have been rebuilt since, one after another.
func TestTrapAnOldPassAdmitsNobody(t *testing.T) {
	w := openedLedger(t, daily, 2)
	w.serve(time.Hour, seven...)
	inTime, late := w.pass(1, roster(2, dealers(1, 1, 2)), 1, 2, 3, 4), w.pass(1, roster(2, dealers(2, 2, 2)), 1, 2, 3, 4)
	w.serve(time.Hour, 1, 2, 3, 4) // a break does not count
	w.submit(inTime, 5)
	w.serve(LapseAfter, seven...)
	w.refuses(errNoEffect, late, 5)
	w.wantAdmitted(2, 1)
}

// Servers 6 and 7 censor. By the close, server 5 would be back, and nobody would name it.
func TestTrapCensorsBesideAServerThatIsDownKeepNobodyOut(t *testing.T) {
	w := openedLedger(t, daily, 2)
	w.serve(time.Hour, seven...)
	w.pass(1, roster(2, dealers(1, 1, 2)), 1, 2, 3, 4)
	w.serve(LapseAfter, 1, 2, 3, 4, 6, 7)
	w.wantAdmitted(2, 1)

	// Members can fill a server's seats. That must not let liars admit what only two honest servers hold.
	w.pass(1, roster(2, dealers(2, 2, 2)), 1, 2, 6, 7)
	w.serveWith(time.Hour, func() []Signed { return from(w.Able(false), 5) }, 1, 2, 3, 4, 6, 7)
	w.wantAdmitted(2, 1)
}

func TestTrapOpeningAndChangingCostNoDays(t *testing.T) {
	w := newTestLedger(t, daily)
	w.clock = w.clock.Add(5 * time.Hour)
	w.submit(SealingKey{1, []byte{1}}, five...)
	w.serve(time.Minute)
	if left := w.round(2).Terms.Deadline.Sub(w.clock); left < day || left > day+federation.MaxPace {
		t.Fatalf("the first round ends in %v", left)
	}
	w.serve(time.Hour, five...)
	change, _ := w.changeVote(1)
	w.submit(change, five...)
	w.serve(day-time.Hour, five...)
	if r := w.finish(2, published); r.Verdict.Outcome != record.Published || !w.Frozen() {
		t.Errorf("the round under way was %v, and the era has ended: %v", r.Verdict.Outcome, w.Frozen())
	}
}

func TestAChangeSparesARoundThatHasBegun(t *testing.T) {
	w := openedLedger(t, daily, 0)
	w.serve(day+time.Minute, five...)
	change, _ := w.changeVote(1)
	w.submit(change, five...)
	if w.finish(2, published); !w.round(3).Closed.IsZero() {
		t.Error("round 3 was closed")
	}
}

func TestQuotasDoNotWaitForTheCloseOfALongRound(t *testing.T) {
	w := openedLedger(t, daily, 100)
	for serial := range uint64(keysPerRound) {
		w.submit(SealingKey{serial + 1, []byte{1}}, 1)
	}
	next := SealingKey{keysPerRound + 1, []byte{1}}
	w.refuses(errRateLimited, next, 1)
	w.serve(federation.MaxPace)
	if _, err := w.Check(Signed{1, next}); err != nil || w.roundsPerMove() != 1 {
		t.Errorf("a new key gets %v, and a move takes %d rounds", err, w.roundsPerMove())
	}
	if w.serve(day); w.rosterQuota(w.unclosedRound(2)) > 100_000 {
		t.Errorf("a liar may name %d items", w.rosterQuota(w.unclosedRound(2)))
	}
}

// The server replaces its key as each round begins, and stops for good in round 3. docs/threat-model.md gives the number.
func TestTrapASeizedServerOpensFourLongRoundsAtMost(t *testing.T) {
	w := openedLedger(t, daily, 0)
	var opened []uint64
	for round := uint64(2); round < 9; round++ {
		if round <= 3 {
			w.submit(SealingKey{round, []byte{byte(round)}}, 1)
		}
		if round >= 3 && w.round(round).Terms.SealingKeys[0] != nil {
			opened = append(opened, round)
		}
		w.serve(w.round(round).Terms.Deadline.Sub(w.clock), five...)
		w.finish(round, published)
	}
	if !slices.Equal(opened, []uint64{3, 4, 5, 6}) {
		t.Errorf("its keys open rounds %v", opened)
	}
}
