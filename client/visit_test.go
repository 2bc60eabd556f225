package client_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/client"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
)

const (
	day        = 24 * time.Hour
	visitPause = 10 * time.Second
)

// arrive starts the client in a round, and returns how long it took until its owner might leave.
func (w *testFederation) arrive(round uint64, share float64) time.Duration {
	w.t.Helper()
	w.until(round, share)
	w.run()
	return w.awaitVisit()
}

func (w *testFederation) awaitVisit() time.Duration {
	w.t.Helper()
	began := time.Now()
	for !slices.Contains([]client.Visit{client.Entered, client.Unsure}, w.client.Status().Visit) {
		if time.Sleep(100 * time.Millisecond); time.Since(began) > 10*time.Minute {
			w.t.Fatalf("the visit does not end: %+v", w.client.Status())
		}
	}
	return time.Since(began)
}

// visit is a whole visit in the middle of a round, which ends as when a tab is closed.
func (w *testFederation) visit(round uint64, texts ...string) {
	w.t.Helper()
	w.arrive(round, 0.5)
	for _, text := range texts {
		must.Get(w.client.PostWith(text, client.Guards{}))
		time.Sleep(4 * time.Second)
	}
	w.crash()
}

// onTheWire returns the trace without the writes to the folder, of which a page that stays open makes more.
func (w *testFederation) onTheWire() (trace []string) {
	w.do(func() { trace = slices.Sorted(slices.Values(w.traced)) })
	return slices.DeleteFunc(trace, func(line string) bool { return strings.Contains(line, " sync ") })
}

func TestTrapAVisitIsTheSameWhateverItsOwnerDoes(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	type owner struct{ inPause, afterwards func(*testFederation) }
	nothing := func(*testFederation) {}
	write := func(w *testFederation) { w.post("a post") }
	typeLong := func(w *testFederation) { time.Sleep(4 * time.Minute); write(w); time.Sleep(5 * time.Second) }
	cancel := func(w *testFederation) {
		for _, p := range w.client.Waiting() {
			w.client.Cancel(p.ID)
		}
	}
	for name, trouble := range map[string]func(*testFederation){
		"all well":      nothing,
		"a lost round":  func(w *testFederation) { w.abort(3, record.Stalled) },
		"four censors":  func(w *testFederation) { w.set(serverBehaviour{withhold: true}, 1, 3, 5, 7) },
		"some are dead": func(w *testFederation) { w.set(serverBehaviour{dead: true}, 2, 4, 6) },
	} {
		for _, s := range []testConfig{withPage, {tables: factored.tables, autosaves: true}} {
			t.Run(fmt.Sprint(name, s), func(t *testing.T) {
				var traces [][]string
				for _, o := range []owner{{nothing, nothing}, {write, nothing}, {nothing, typeLong}, {cancel, typeLong}} {
					s.simulate(t, day, 2, func(w *testFederation) {
						w.addOtherPosts(3)
						trouble(w)
						for _, round := range []uint64{2, 3, 4, 7} {
							w.until(round, 0.4)
							w.run()
							time.Sleep(time.Second)
							o.inPause(w)
							w.awaitVisit()
							w.trace("may leave")
							o.afterwards(w)
							w.crash()
						}
						traces = append(traces, w.onTheWire())
					})
				}
				wantSameTraces(t, traces)
			})
		}
	}
}

func TestAVisitorsPostGoesAtTheNextVisitWithTheDefaultGuards(t *testing.T) {
	withPage.simulate(t, day, 1, func(w *testFederation) {
		w.growCrowdAt(2) // as in a new federation
		w.visit(2, "news")
		for round := uint64(3); round <= 5; round++ {
			w.visit(round)
		}
		w.until(6, 0.5)
		w.wantPublished("news", 3)
		w.wantEvents(" accepted queued sent3 saved3 published3")
		if len(w.digestsSent) > 0 {
			t.Errorf("the receipts were not kept for rounds %v", w.digestsSent)
		}
	})
}

func TestTheCrowdGuardHoldsInLongRounds(t *testing.T) {
	withPage.simulate(t, day, 1, func(w *testFederation) {
		w.do(func() {
			w.edit = func(r *record.Record) { r.Participants = map[bool]int{true: 99, false: 100}[r.Number == 2] }
		})
		w.visit(2, "news")
		w.visit(3)
		w.visit(4)
		w.until(5, 0.5)
		w.wantPublished("news", 4)
	})
}

func TestAVisitingNewcomerWaitsAnHourAtMost(t *testing.T) {
	for seed := range byte(6) {
		withPage.simulate(t, 5*time.Minute, seed, func(w *testFederation) {
			w.growCrowdAt(0)
			w.visit(2, "news")
			w.visit(2 + 12)
			w.until(15, 0.5)
			w.wantPublished("news", 14)
		})
	}
}

func TestTrapAPostIsRetriedInTheNextLongRoundBecauseAllSettleFirst(t *testing.T) {
	withPage.simulate(t, day, 1, func(w *testFederation) {
		w.do(func() {
			w.edit = func(r *record.Record) {
				if r.Participants = 100; r.Number == 3 {
					r.Outcome, r.Participants, r.Count, r.Posts = record.Stalled, 0, 0, nil
				}
			}
		})
		w.visit(2, "news")
		w.visit(3)
		w.visit(4)
		w.until(5, 0.5) // it sits this round out, and has no post any more
		w.wantPublished("news", 4)
		w.do(func() { w.halted = true })
		w.until(6, 0.5)
		w.set(serverBehaviour{status: func(s *wire.Status) { s.Next = 6 }}, everyone...) // as when the record is out, and kept from this client
		w.run()
		time.Sleep(3 * time.Minute)
		if offers, _, _ := w.traffic(6); len(offers) > 0 {
			t.Error("the client took part without the record of the round before")
		}
		w.do(func() { w.halted = false })
		w.awaitVisit()
		w.wantMissed(6, 5)
	})
}

func TestAVisitAfterMonthsIsQuickAndKeepsThePost(t *testing.T) {
	for _, s := range []testConfig{withPage, {tables: factored.tables, autosaves: true}} {
		s.simulate(t, day, 1, func(w *testFederation) {
			w.growCrowdAt(0)
			w.visit(2, "old news")
			if took := w.arrive(300, 0.5) - visitPause; took < 0 || took > 5*time.Second {
				t.Errorf("the visit took %v after its pause", took)
			}
			if kept := w.client.Waiting()[0].Kept; kept != client.Missed {
				t.Errorf("the post is kept for the reason %d", kept)
			}
		})
	}
}

func TestAPostCanBeCancelledInThePause(t *testing.T) {
	withPage.simulate(t, day, 1, func(w *testFederation) {
		w.growCrowdAt(0)
		w.visit(2, "second thoughts")
		w.until(3, 0.5)
		w.run()
		time.Sleep(visitPause - time.Second)
		if p := w.client.Waiting()[0]; !p.Found || w.client.Leaving() != 0 || w.client.Cancel(p.ID) != nil {
			t.Errorf("there is no time to cancel %+v", p)
		}
		w.awaitVisit()
		w.crash()
		w.until(4, 0.5)
		w.wantPublished("second thoughts")
	})
}

func TestASecondVisitSaysWhatCameOfTheFirst(t *testing.T) {
	withPage.simulate(t, day, 1, func(w *testFederation) {
		w.visit(2)
		if w.arrive(2, 0.7); w.client.Status().Visit != client.Entered {
			t.Errorf("after a whole visit it is %s", w.client.Status().Visit)
		}
		w.crash()
		w.set(serverBehaviour{withhold: true}, everyone...)
		w.until(3, 0.5)
		w.run()
		time.Sleep(visitPause + 2*time.Second)
		w.crash()
		if w.arrive(3, 0.7); w.client.Status().Visit != client.Unsure {
			t.Errorf("after half a visit it is %s", w.client.Status().Visit)
		}
	})
}

func TestAClientThatStaysVisitsEveryLongRound(t *testing.T) {
	for _, period := range []time.Duration{90 * time.Second, day} {
		factored.simulate(t, period, 1, func(w *testFederation) {
			w.run()
			for round := uint64(2); round <= 5; round++ {
				w.until(round, float64(21*time.Second)/float64(period))
				before := len(w.onTheWire())
				w.wantMissed(round)
				if w.until(round, 1); len(w.onTheWire()) != before || w.client.Status().Entry != 0 {
					t.Errorf("at %v the client went on talking in round %d: %v", period, round, w.onTheWire()[before:])
				}
			}
		})
	}
}

func TestAClientTriesAgainAfterAllServersHaveLostItsUpload(t *testing.T) {
	factored.simulate(t, day, 1, func(w *testFederation) {
		w.set(serverBehaviour{withhold: true}, everyone...)
		w.until(2, 0.5)
		w.run()
		time.Sleep(2 * time.Minute)
		w.set(serverBehaviour{dead: true}, everyone...)
		time.Sleep(time.Second)
		w.set(serverBehaviour{}, everyone...)
		w.awaitVisit()
		w.wantMissed(2)
		w.do(func() { clear(w.uploads) }) // some have had it twice, as in no short round
	})
}

func TestTrapAClientSealsToANewKeyThatItsEntryHides(t *testing.T) {
	for name, c := range map[string]struct {
		round  uint64
		signer int
		counts bool
	}{"its round": {3, 1, true}, "the next": {4, 1, true}, "an old one": {2, 1, false}, "a forged one": {3, 2, false}} {
		liars := firstChoices(t, 1)
		factored.simulate(t, day, 1, func(w *testFederation) {
			w.arrive(2, 0.5)
			secret, public := submission.GenerateSealingKey()
			key := &wire.NewKey{Round: c.round, Serial: 2, Key: [submission.SealingKeySize]byte(public)}
			key.Sign(w.fed.Federation, w.fed.Key(c.signer).Identity)
			w.set(serverBehaviour{withhold: true}, liars...)
			w.set(serverBehaviour{withhold: true, status: func(s *wire.Status) { s.NewKeys[0] = key }}, allBut(liars)...)
			opens := false
			w.do(func() {
				w.seesUpload = func(m *wire.Upload) {
					sub := m.Submission(w.fed.ID(), clientNumber, 1, [32]byte{})
					_, err := must.Get(submission.ParseSealingSecret(secret)).Unseal(sub.Dealing, 1, sub.Packets[0])
					opens = err == nil
				}
			})
			w.until(3, float64(20*time.Second)/float64(day))
			if offers, _, _ := w.traffic(3); len(offers) == 0 || opens != c.counts {
				t.Errorf("a new key for %s opens the packet: %v, after uploads to %v", name, opens, offers)
			}
		})
	}
}

// A censor says that it is well, and then nothing more.
func TestAVisitOfTwelveSecondsGetsPastTwoCensors(t *testing.T) {
	censors := firstChoices(t, 1)
	for _, censor := range []serverBehaviour{{withhold: true}, {withhold: true, sendsNoRecords: true, sendsNoKeys: true}} {
		factored.simulate(t, day, 1, func(w *testFederation) {
			w.do(func() { w.admitIn = 2 * time.Second })
			w.set(censor, censors...)
			if took := w.arrive(2, 0.5); took < 6*time.Second || took > 10500*time.Millisecond {
				t.Errorf("it took %v", took)
			}
		})
	}
}

// Each visit is a start. A visitor that skipped to the newest record would lack the terms of the round that is filling.
func TestTrapAnEntryCannotMakeAVisitorSkipItsRound(t *testing.T) {
	liars := firstChoices(t, 1)
	for _, s := range []testConfig{factored, reading} {
		for _, period := range longPeriods {
			for _, round := range []uint64{3, 33} {
				for _, ahead := range []uint64{1, 2, 100} {
					s.simulate(t, period, 1, func(w *testFederation) {
						w.visit(2)
						w.set(serverBehaviour{status: func(s *wire.Status) { s.Next += ahead }}, liars...)
						if took := w.arrive(round, 0.5); took > 5*time.Second || w.client.Status().Visit != client.Entered {
							t.Errorf("%+v at %v, %d ahead: the visit to round %d took %v", s, period, ahead, round, took)
						}
					})
				}
			}
		}
	}
}

// By a slow clock no round has begun, and by a fast one all have.
func TestAVisitorWithAWrongClockSkipsToTheRightRecord(t *testing.T) {
	liars := firstChoices(t, 1)
	for wrong, ahead := range map[time.Duration]uint64{-1000 * day: 0, day: 1} {
		factored.simulate(t, day, 1, func(w *testFederation) {
			w.hooks.Wall = func() time.Time { return time.Now().Add(wrong) }
			w.set(serverBehaviour{status: func(s *wire.Status) { s.Next += ahead }}, liars...)
			if took := w.arrive(300, 0.5); took > 5*time.Second {
				t.Errorf("with a clock that is wrong by %v, the visit took %v", wrong, took)
			}
		})
	}
}

// The newest record then announces no round at all.
func TestTrapAnEntryCannotMakeAVisitorSkipAnErasLastRound(t *testing.T) {
	liars := firstChoices(t, 1)
	factored.simulate(t, day, 1, func(w *testFederation) {
		w.until(8, 0.5)
		w.do(func() { w.edit = func(r *record.Record) { r.Next = record.Terms{} } })
		w.set(serverBehaviour{status: func(s *wire.Status) { s.Next++ }}, liars...)
		w.arrive(9, 0.5)
		if _, _, admitted := w.traffic(9); !admitted {
			t.Error("the client is not in the round")
		}
	})
}

// Those who are there at a change wait some seconds for the servers to start. One who comes later need not.
func TestAVisitAfterAChangeOfEraIsAsQuickAsAnother(t *testing.T) {
	withPage.simulate(t, day, 1, func(w *testFederation) {
		w.visit(2)
		w.until(3, 0.5)
		w.startNewEra()
		if took := w.arrive(33, 0.5) - visitPause; took > 3*time.Second || w.client.Federation().Era() != 1 {
			t.Errorf("the visit took %v after its pause, and ended in era %d", took, w.client.Federation().Era())
		}
	})
}

// It starts by the old rules, and so makes no pause.
func TestTheTimeToCancelOutlastsAChangeToLongRounds(t *testing.T) {
	withPage.simulate(t, 30*time.Second, 1, func(w *testFederation) {
		w.run()
		w.until(3, 0.9)
		id := w.post("second thoughts")
		w.stop()
		w.until(4, 0.5)
		w.startNewEraWith(day)
		if took := w.arrive(7, 0.5); took > 5*time.Second || w.client.Cancel(id) != nil {
			t.Errorf("it is too late after %v:%s", took, w.eventLog())
		}
	})
}
