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

// Every server takes the claim, and no receipt comes by the deadline. Then all is well again.
func TestAClientHoldsOnToFourSlowServers(t *testing.T) {
	t.Parallel()
	factored.simulate(t, period, 1, func(w *testFederation) {
		handshakes := func() (n int) { w.do(func() { n = w.handshakes }); return n }
		w.run()
		w.until(3, 0.05)
		w.set(serverBehaviour{noReceipt: true}, everyone...)
		w.until(4, 0.2)
		before := handshakes()
		for round := uint64(4); round < 8; round++ {
			w.until(round, 0.99)
			if _, uploads, _ := w.traffic(round); len(uploads) != 4 {
				t.Errorf("round %d had uploads %v", round, uploads)
			}
		}
		w.do(func() { w.halted = true }) // so the record is late
		w.until(8, 0.8)
		w.do(func() { w.halted = false })
		if n := handshakes() - before; n > 0 {
			t.Errorf("slow servers had to shake hands %d more times", n)
		}
		w.until(9, 0.05)
		w.set(serverBehaviour{}, everyone...)
		w.until(10, 0.05)
		before = handshakes()
		w.set(serverBehaviour{noReceipt: true}, everyone...)
		if w.until(10, 0.99); handshakes()-before != 6 {
			t.Errorf("it had kept %d spare links after the trouble", 6-(handshakes()-before))
		}
	})
}

// After a slow round, two of the servers that the client holds censor it, and the third fails.
func TestTrapHoldingOnLosesNoRoundToCensors(t *testing.T) {
	t.Parallel()
	order := firstInOrder(t, 1, 3)
	for name, third := range map[string]serverBehaviour{"well": {}, "silent": {paused: true}, "dead": {dead: true}, "stalled": {stalled: true}} {
		factored.simulate(t, period, 1, func(w *testFederation) {
			w.run()
			w.until(3, 0.05)
			w.set(serverBehaviour{noReceipt: true}, everyone...)
			w.until(4, 0.2)
			w.set(serverBehaviour{}, everyone...)
			w.set(serverBehaviour{withhold: true}, order[:2]...)
			w.set(third, order[2])
			for round := uint64(4); round < 7; round++ {
				w.until(round, 1)
				if offers, _, admitted := w.traffic(round); !admitted {
					t.Errorf("the third is %s: missed round %d, with offers %v", name, round, offers)
				}
			}
		})
	}
}

// The entry is slow, and the other servers do not get round to a handshake.
func TestAClientThatHoldsOnDoesNotDialEveryServer(t *testing.T) {
	t.Parallel()
	entry := firstInOrder(t, 1, 1)
	factored.simulate(t, period, 1, func(w *testFederation) {
		dials := func() (n int) { w.do(func() { n = w.dials }); return n }
		w.run()
		w.until(3, 0.05)
		w.set(serverBehaviour{noReceipt: true}, entry...)
		w.set(serverBehaviour{paused: true}, allBut(entry)...)
		w.until(4, 0.2)
		before := dials()
		if w.until(4, 0.99); dials()-before > 3 {
			t.Errorf("it dialled %d times", dials()-before)
		}
	})
}
