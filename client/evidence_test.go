package client_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/client"
	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/client/outbox"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
)

var onlyTheWait = client.Guards{Crowd: client.AnyCrowd}

// The client has the terms of its first round, and makes a header that gets into no round.
func TestOnlyReceiptsBeginTheNewcomersWait(t *testing.T) {
	t.Parallel()
	for name, trouble := range map[string]serverBehaviour{
		"censors":   {withhold: true},
		"suspended": {reply: new(wire.Refused), status: func(s *wire.Status) { s.Standing = federation.Suspended }},
	} {
		factored.simulate(t, period, 1, func(w *testFederation) {
			for w.run(); w.client.Status().Newcomer > 15; w.run() { // or the absence would draw a fresh wait
				w.crash()
			}
			w.client.PostWith("new here", onlyTheWait)
			w.until(2, 0.2)
			w.set(trouble, everyone...)
			w.until(19, 0.05)
			w.set(serverBehaviour{}, everyone...)
			w.until(40, 0.05)
			if rounds := w.published("new here"); len(rounds) != 1 || rounds[0] < 19+outbox.MinWait {
				t.Errorf("%s: the client was in no round before 19, and its post is in %v", name, rounds)
			}
		})
	}
}

func TestAVisitWithoutReceiptsDoesNotBeginTheNewcomersWait(t *testing.T) {
	t.Parallel()
	withPage.simulate(t, day, 1, func(w *testFederation) {
		w.set(serverBehaviour{withhold: true}, everyone...)
		w.until(2, 0.5)
		w.run()
		w.client.PostWith("new here", onlyTheWait)
		time.Sleep(visitPause + 5*time.Second)
		w.crash()
		w.set(serverBehaviour{}, everyone...)
		w.visit(3)
		w.visit(4)
		w.until(5, 0.5)
		w.wantPublished("new here", 4)
	})
}

// The client has been off for 30 rounds. It starts with no line, and its owner writes a post. Then either
// the rounds go on, or there are none for as long.
func TestAPostThatIsWrittenOutOfTouchMissesOnlyLaterRounds(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ outage, restarts bool }{{true, false}, {true, true}, {false, false}, {false, true}} {
		for _, wrongBy := range []time.Duration{0, time.Hour} {
			factored.simulate(t, period, 1, func(w *testFederation) {
				w.hooks.Wall = func() time.Time { return time.Now().Add(wrongBy) }
				w.run()
				w.until(3, 0.05)
				w.stop()
				w.until(33, 0.1)
				w.set(serverBehaviour{dead: true}, everyone...)
				w.run()
				w.post("blind")
				w.do(func() { w.halted = c.outage })
				if c.restarts {
					w.stop()
				}
				time.Sleep(21 * period)
				if c.outage {
					w.do(func() { w.halted, w.start = false, w.start.Add(21*period) })
					time.Sleep(5 * period) // so that the newest records are all from after the outage
				}
				w.set(serverBehaviour{}, everyone...)
				if c.restarts {
					w.run()
				}
				time.Sleep(4 * period)
				if wentByItself := len(w.published("blind")) == 1; wentByItself != c.outage {
					t.Errorf("%+v, with a clock that is wrong by %v:%s", c, wrongBy, w.eventLog())
				}
			})
		}
	}
}

func TestALongerPeriodExcusesNoMissedRound(t *testing.T) {
	t.Parallel()
	factored.simulate(t, period, 1, func(w *testFederation) {
		w.until(3, 0.05)
		w.cutOff.Store(true)
		w.run()
		w.post("old")
		w.stop()
		w.cutOff.Store(false)
		w.until(25, 0.5)
		w.startNewEraWith(2 * period)
		w.do(func() { w.start = w.start.Add(-24 * period) }) // so that this round's deadline stays
		w.until(27, 0.05)
		w.run()
		w.until(30, 0.05)
		w.wantPublished("old")
		w.wantKept(client.Missed)
	})
}

// A client that skipped these rounds would count them, whatever became of them.
func TestLookingBackExcusesNoAbortedRound(t *testing.T) {
	t.Parallel()
	factored.simulate(t, period, 1, func(w *testFederation) {
		w.abort(10, record.Stalled)
		w.until(3, 0.05)
		w.cutOff.Store(true)
		w.run()
		w.post("old")
		w.stop()
		w.cutOff.Store(false)
		w.until(23, 0.05)
		w.run()
		w.until(26, 0.05)
		w.wantKept(client.Missed)
	})
}

func TestRestartsCountNoRoundAsMissed(t *testing.T) {
	t.Parallel()
	for s, end := range map[testConfig]func(*testFederation){
		factored: func(w *testFederation) { w.stop() },
		withPage: (*testFederation).kill,
	} {
		s.simulate(t, period, 1, func(w *testFederation) {
			w.growCrowdAt(100)
			w.run()
			w.client.PostWith("patient", client.Guards{NoWait: true})
			for round := range uint64(outbox.MaxMissed + 2) {
				w.until(2+round, 0.95)
				end(w)
				w.run()
			}
			w.wantKept(0)
		})
	}
}

func TestTheTimeToCancelIsTwoPeriodsOfTheNewEra(t *testing.T) {
	t.Parallel()
	withPage.simulate(t, period, 1, func(w *testFederation) {
		w.until(3, 0.5)
		w.startNewEraWith(2 * period)
		started := time.Now()
		w.run()
		time.Sleep(period / 2)
		if grace := w.client.Status().GraceUntil.Sub(started); grace != 4*period {
			t.Errorf("its owner has %v, in era %d", grace, w.client.Federation().Era())
		}
	})
}

// loseTheLineToACopy cuts the client off, and has a copy of its folder take part in this round and the next.
func (w *testFederation) loseTheLineToACopy(round uint64) {
	w.cutOff.Store(true)
	w.set(serverBehaviour{dead: true}, everyone...)
	w.until(round, 0.21)
	w.set(serverBehaviour{}, everyone...)
	defer w.runCopy()()
	w.until(round+2, 0.05)
}

// The client finds a copy, and its owner writes a post. Before its next header it loses its line, and a
// second copy publishes that post.
func TestASecondCopyIsFoundBeforeTheNextHeader(t *testing.T) {
	t.Parallel()
	testConfig{tables: federation.Factored, autosaves: true}.simulate(t, period, 1, func(w *testFederation) {
		w.changeNonces()
		w.run()
		w.until(3, 0.2)
		w.loseTheLineToACopy(3)
		w.set(serverBehaviour{sendsNoRecords: true}, everyone...)
		w.cutOff.Store(false)
		w.until(10, 0.05)
		w.post("once")
		w.until(10, 0.2)
		w.loseTheLineToACopy(10)
		w.until(16, 0.05)
		w.cutOff.Store(false)
		w.until(20, 0.05)
		w.wantPublished("once", 10)
		w.wantKept(client.Copied)
	})
}

func TestTheFirstSaveEndsBeforeTheFirstDial(t *testing.T) {
	t.Parallel()
	withPage.simulate(t, period, 1, func(w *testFederation) {
		w.folder.slow = 100 * time.Millisecond
		w.run()
		time.Sleep(time.Second)
		w.do(func() {
			dial := slices.IndexFunc(w.traced, func(line string) bool { return strings.Contains(line, " dial ") })
			if slices.ContainsFunc(w.traced[dial:], func(line string) bool { return strings.HasSuffix(line, " to changes") }) {
				t.Errorf("it did this:\n%s", strings.Join(w.traced, "\n"))
			}
		})
	})
}
