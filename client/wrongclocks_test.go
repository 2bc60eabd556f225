package client_test

import (
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/client"
	"github.com/lanternwall/lanternwall/record"
)

// The servers' clocks are ahead during the visit to round 2, and so are the terms of rounds 2 and 3.
func TestAVisitorComesBackAfterTheServersClocksArePutRight(t *testing.T) {
	t.Parallel()
	const length = 10 * time.Minute
	for _, by := range []time.Duration{length / 2, day} {
		for _, halts := range []bool{false, true} {
			withPage.simulate(t, length, 1, func(w *testFederation) {
				w.do(func() {
					w.ahead = by
					w.edit = func(r *record.Record) {
						if r.Number < 2 {
							r.Next.Deadline = r.Next.Deadline.Add(by)
						}
					}
				})
				w.arrive(2, 0.5)
				w.until(2, 0.9)
				w.do(func() { w.ahead, w.halted = 0, halts })
				w.set(serverBehaviour{sendsNoRecords: true}, everyone...) // so the time comes first
				w.until(3, 0.1)
				if s := w.client.Status(); s.Visit == client.Entered && (!halts || by > length) {
					t.Errorf("ahead by %v, halted %v: it is in a round that ends in %v", by, halts, time.Until(s.RoundEnds))
				}
				w.do(func() { w.halted = false })
				w.set(serverBehaviour{}, everyone...)
				w.until(6, 0.1)
				for round := uint64(4); round < 6; round++ {
					if _, _, admitted := w.traffic(round); !admitted {
						t.Errorf("ahead by %v, halted %v: it missed round %d", by, halts, round)
					}
				}
			})
		}
	}
}

func TestAVisitorWhoseOwnClockJumpsAheadHangsUpAgain(t *testing.T) {
	t.Parallel()
	withPage.simulate(t, day, 1, func(w *testFederation) {
		var ahead time.Duration
		w.hooks.Wall = func() (now time.Time) {
			w.mu.Lock()
			defer w.mu.Unlock()
			return time.Now().Add(ahead)
		}
		w.arrive(2, 0.1)
		w.do(func() { ahead = 3 * day })
		time.Sleep(time.Minute)
		if s := w.client.Status(); s.Visit != client.Entered || !s.Alone || s.ClockError > -2*day {
			t.Errorf("a minute later: %+v", s)
		}
	})
}
