package client_test

import (
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/record"
)

// A stall keeps the terms of round 5 from the client until that round is over. If the round was
// published, a copy of the folder may have been in it. If it aborted, nobody need be asked.
func TestAnAbortedRoundThatEveryoneMissedCostsNoHandshakes(t *testing.T) {
	t.Parallel()
	for outcome, asks := range map[record.Outcome]bool{record.Stalled: false, record.TooFew: false, record.Published: true} {
		factored.simulate(t, period, 1, func(w *testFederation) {
			w.run()
			w.until(3, 0.9)
			w.abort(5, outcome)
			w.do(func() { w.halted = true })
			w.until(6, 0.05)
			var before int
			w.do(func() { w.halted, before = false, w.handshakes })
			time.Sleep(period / 2)
			w.do(func() {
				if n := w.handshakes - before; (n > 0) != asks {
					t.Errorf("%v: %d handshakes", outcome, n)
				}
			})
			w.until(7, 0.05)
			if _, _, admitted := w.traffic(6); !admitted {
				t.Errorf("%v: it missed the next round", outcome)
			}
		})
	}
}
