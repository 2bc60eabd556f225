package client_test

import (
	"testing"
	"time"
)

// The servers are restarted one at a time. Each is down, then says that it is stalled, and then is well.
func TestServersThatRestartInTurnAreNoStall(t *testing.T) {
	t.Parallel()
	factored.simulate(t, period, 1, func(w *testFederation) {
		w.run()
		w.until(4, 0.05)
		for range 10 {
			entry := w.client.Status().Entry
			for _, fault := range []serverBehaviour{{stalled: true}, {dead: true}, {}} {
				w.set(fault, entry)
				for range 3000 {
					if time.Sleep(time.Millisecond); w.client.Status().Stalled {
						t.Errorf("the client says that the federation is stalled, and only server %d is not well", entry)
						return
					}
				}
			}
		}
	})
}
