package client_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
)

// The client's first choices are paused, so they say nothing. The period is too short for each to have the least turn.
func TestPausedServersCostNoRoundAtShortPeriods(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	for paused, period := range map[int]time.Duration{1: 4 * time.Second, 2: 6 * time.Second} {
		for seed := range 3 * seeds() {
			bad := firstChoices(t, seed)[:paused]
			simulateBoth(t, period, seed, func(w *testFederation) {
				w.run()
				w.until(4, 0.05)
				w.set(serverBehaviour{paused: true}, bad...)
				w.until(4, 1)
				if offers, _, admitted := w.traffic(4); !admitted {
					t.Errorf("%d paused, seed %d: missed the round, with offers %v", paused, seed, offers)
				}
			})
		}
	}
}

// A server whose port has gone silent vouches for the round, so the client must find one that has not.
func TestOnePortThatAnswersIsEnough(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	silent, censor := serverBehaviour{paused: true}, serverBehaviour{withhold: true}
	for name, first := range map[string][]serverBehaviour{
		"six are silent":           {silent, silent, silent, silent, silent, silent},
		"two censors, and silence": {censor, censor, silent, silent},
		"silence, and two censors": {silent, censor, censor},
	} {
		for seed := range 3 * seeds() {
			order := firstInOrder(t, seed, len(first))
			factored.simulate(t, period, seed, func(w *testFederation) {
				w.run()
				w.until(4, 0.05)
				for i, behaviour := range first {
					w.set(behaviour, order[i])
				}
				w.until(4, 1)
				if offers, uploads, admitted := w.traffic(4); !admitted {
					t.Errorf("%s, seed %d: missed the round, with offers %v and uploads %v", name, seed, offers, uploads)
				}
			})
		}
	}
}

// Overloaded servers seem silent too. So asking them all must cost each only one offer in a round.
func TestAClientAsksEveryServerOnceInEachRoundThatItMisses(t *testing.T) {
	t.Parallel()
	factored.simulate(t, period, 1, func(w *testFederation) {
		w.run()
		for i, silent := range []bool{true, true, false, true} {
			round := uint64(4 + i)
			w.until(round, 0.05)
			w.set(serverBehaviour{ignoresOffers: silent}, everyone...)
			w.until(round, 1)
			offers, _, _ := w.traffic(round)
			if slices.Sort(offers); silent && !slices.Equal(offers, everyone) || !silent && len(offers) >= len(everyone) {
				t.Errorf("round %d had offers %v", round, offers)
			}
		}
	})
}

// All ports are silent for a round, however that round ends. In the next only the client's last choice answers.
func TestOnePortThatAnswersIsEnoughAfterAnOutage(t *testing.T) {
	t.Parallel()
	order := firstInOrder(t, 1, len(everyone)-1)
	for _, outcome := range []record.Outcome{record.TooFew, record.Stalled, record.Published} {
		factored.simulate(t, period, 1, func(w *testFederation) {
			w.run()
			w.abort(4, outcome)
			w.until(4, 0.05)
			w.set(serverBehaviour{paused: true}, everyone...)
			w.until(4, 1)
			w.set(serverBehaviour{}, everyone...)
			w.until(5, 0.15)
			w.set(serverBehaviour{paused: true}, order...)
			w.until(5, 1)
			if offers, _, admitted := w.traffic(5); !admitted {
				t.Errorf("%v: missed the next round, with offers %v", outcome, offers)
			}
		})
	}
}

// Two censors use up their turns, and the honest servers then decline for a second. A censor
// that is asked again says nothing. It must not get the rest of the round.
func TestACensorGetsNoSecondTurn(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	for seed := range 3 * seeds() {
		bad := firstChoices(t, seed)
		honest := allBut(bad)
		simulateBoth(t, period, seed, func(w *testFederation) {
			w.run()
			w.until(3, 0.05)
			w.set(serverBehaviour{withhold: true}, bad[0])
			w.set(serverBehaviour{hangsUpInBody: true}, bad[1])
			w.set(serverBehaviour{reply: new(wire.Stalled)}, honest...)
			w.await(w.ctx, func() bool {
				return slices.ContainsFunc(w.offers[3], func(n int) bool { return slices.Contains(honest, n) })
			})
			w.set(serverBehaviour{ignoresOffers: true}, bad...)
			time.Sleep(time.Second)
			w.set(serverBehaviour{}, honest...)
			w.until(3, 1)
			if offers, uploads, admitted := w.traffic(3); !admitted {
				t.Errorf("seed %d: missed the round, with offers %v and uploads %v", seed, offers, uploads)
			}
		})
	}
}

// The entry declines while the others are down for a moment. Asked again, it takes the claim and drops it.
func TestACensorThatDeclinesGetsNoSecondFullTurn(t *testing.T) {
	t.Parallel()
	order := firstInOrder(t, 1, 3)
	factored.simulate(t, period, 1, func(w *testFederation) {
		w.run()
		w.until(3, 0.05)
		w.set(serverBehaviour{dead: true}, allBut(order[:1])...)
		w.set(serverBehaviour{reply: new(wire.Stalled)}, order[0])
		w.await(w.ctx, func() bool { return len(w.offers[3]) == 1 })
		w.set(serverBehaviour{withhold: true}, order[0])
		w.await(w.ctx, func() bool { return len(w.offers[3]) == 2 })
		w.set(serverBehaviour{}, order[1:]...)
		time.Sleep(period / 7)
		if offers, _, admitted := w.traffic(3); !admitted {
			t.Errorf("a least turn later the client is not in, with offers %v", offers)
		}
	})
}

// Servers vouch only for the last three quarters of 30 s. An outage before that may have used up all the client's first turns.
// Its two first choices stay stalled, and an earlier outage has left it long back-offs.
func TestAnOutageBeforeTheTimeThatIsVouchedForCostsNoRound(t *testing.T) {
	t.Parallel()
	for _, length := range []time.Duration{45 * time.Second, time.Minute} {
		for seed := range 4 * seeds() {
			stalled := firstChoices(t, seed)
			factored.simulate(t, length, seed, func(w *testFederation) {
				outage := func() {
					w.set(serverBehaviour{stalled: true}, stalled...)
					w.set(serverBehaviour{dead: true}, allBut(stalled)...)
				}
				w.run()
				w.until(3, 0.05)
				outage()
				w.until(5, 0.9)
				w.set(serverBehaviour{}, everyone...)
				w.until(9, 0.05)
				outage()
				w.until(9, 1-23/length.Seconds())
				w.set(serverBehaviour{}, allBut(stalled)...)
				w.until(9, 1)
				if offers, _, admitted := w.traffic(9); !admitted {
					t.Errorf("%v, seed %d: missed the round, with offers %v", length, seed, offers)
				}
			})
		}
	}
}

// All seven stall for a moment as the client uploads, which the servers still vouch for. Its two first choices stay stalled.
func TestABriefStallAtTheUploadTimeCostsNoRound(t *testing.T) {
	t.Parallel()
	for seed := range 12 * seeds() {
		stalled := firstChoices(t, seed)
		factored.simulate(t, period, seed, func(w *testFederation) {
			w.run()
			w.until(4, 0.05)
			w.set(serverBehaviour{stalled: true}, everyone...)
			w.until(4, 0.55)
			w.set(serverBehaviour{}, allBut(stalled)...)
			w.until(4, 1)
			if offers, _, admitted := w.traffic(4); !admitted {
				t.Errorf("seed %d: missed the round, with offers %v", seed, offers)
			}
		})
	}
}

// As above, but the five stall again over the client's last try, and servers do not count the last quarter.
func TestTwoBriefStallsCostNoRound(t *testing.T) {
	t.Parallel()
	for seed := range 6 * seeds() {
		stalled := firstChoices(t, seed)
		simulateBoth(t, period, seed, func(w *testFederation) {
			w.run()
			w.until(4, 0.05)
			w.set(serverBehaviour{stalled: true}, everyone...)
			w.until(4, 0.55)
			w.set(serverBehaviour{}, allBut(stalled)...)
			w.until(4, 0.75)
			w.set(serverBehaviour{stalled: true}, everyone...)
			w.until(4, 0.92)
			w.set(serverBehaviour{}, allBut(stalled)...)
			w.until(4, 1)
			if offers, _, admitted := w.traffic(4); !admitted {
				t.Errorf("seed %d: missed the round, with offers %v", seed, offers)
			}
		})
	}
}

func TestAStallTakesThreeSeatsOfAClientUntilTheDeadline(t *testing.T) {
	t.Parallel()
	simulateBoth(t, period, 1, func(w *testFederation) {
		wantOpen := func(round uint64, share float64, want int) {
			w.until(round, share)
			w.do(func() {
				if w.connections != want {
					t.Errorf("at %v of round %d it has %d connections, want %d", share, round, w.connections, want)
				}
			})
		}
		w.run()
		w.until(4, 0.05)
		w.set(serverBehaviour{stalled: true}, everyone...)
		wantOpen(4, 0.7, 3)
		wantOpen(5, 0.08, 1)
	})
}
