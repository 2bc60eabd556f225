package client_test

import (
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/internal/wire"
)

// A new client's first two choices say that the bulletin has only begun, and
// then hand over its true records, each just soon enough to look like progress.
func TestDrippingOldRecordsKeepsNobodyOut(t *testing.T) {
	t.Parallel()
	bad := firstChoices(t, 1)
	for _, drip := range []time.Duration{500 * time.Millisecond, 3 * time.Second} {
		simulate(t, period, 1, func(w *testFederation) {
			w.set(serverBehaviour{recordDelay: drip, status: func(s *wire.Status) { s.Next = 0 }}, bad...)
			w.until(300, 0.05)
			w.run()
			w.post("heard")
			for time.Now().Before(w.deadline(303)) {
				time.Sleep(drip)
				w.do(func() {}) // the servers look at the time
			}
			if rounds := w.published("heard"); len(rounds) != 1 || rounds[0] > 301 {
				t.Errorf("with a record every %v: published in %v", drip, rounds)
			}
		})
	}
}
