package client_test

import (
	"testing"

	"github.com/lanternwall/lanternwall/client"
	"github.com/lanternwall/lanternwall/internal/client/outbox"
)

func TestTheNewcomersWaitOutlastsAReload(t *testing.T) {
	t.Parallel()
	simulate(t, period, 1, func(w *testFederation) {
		left := func() int { return w.client.Status().Newcomer }
		w.run()
		w.until(6, 0.95)
		before := left()
		w.crash()
		w.until(20, 0.05)
		if w.run(); left() != before || before == 0 {
			t.Fatalf("%d rounds were left, and now %d are", before, left())
		}
		w.client.PostWith("patient", client.Guards{Crowd: client.AnyCrowd})
		end := uint64(20 + before)
		w.until(end+3, 0.95)
		if rounds := w.published("patient"); len(rounds) != 1 || rounds[0] < end {
			t.Errorf("the wait lasts until round %d, and the post is in %v", end, rounds)
		}
		w.crash()
		if w.run(); left() != 0 {
			t.Errorf("the wait was over, and a reload makes it %d rounds", left())
		}
		w.crash()
		w.until(end+25, 0.05)
		w.run()
		if w.until(end+26, 0.95); left() < outbox.MinWait-2 {
			t.Errorf("after 20 missed rounds, %d are left", left())
		}
	})
}
