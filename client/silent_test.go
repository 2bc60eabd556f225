package client_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
	"github.com/lanternwall/lanternwall/internal/wire"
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
