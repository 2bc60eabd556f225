package client_test

import (
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/internal/update"
)

// The entry's copy of round 2 lacks a text, and no server answers a request for it. Of three, one would be honest.
func TestAVisitLastsUntilThreeServersHaveBeenAskedForAText(t *testing.T) {
	reading.simulate(t, day, 1, func(w *testFederation) {
		w.addOtherPosts(1)
		w.visit(2)
		w.until(3, 0.4)
		w.do(func() {
			w.sources[2] = update.NewSource(w.fed.Federation, w.log.Without(w.log.Rounds[2], "why", 1), false)
		})
		took := w.arrive(3, 0.5)
		asked := func() (times int) {
			w.do(func() { times = len(w.textsWanted) })
			return times
		}
		before := asked()
		if before < 3 || took > 8*time.Second {
			t.Errorf("the visit took %v, and asked %d servers", took, before)
		}
		if time.Sleep(time.Hour); asked() != before || w.client.Status().Entry != 0 {
			t.Error("the search went on when its owner might leave, which shows how long they stay")
		}
		w.crash()
		w.visit(4) // which fetches that record again
		if took := w.arrive(5, 0.5); took > 3*time.Second {
			t.Errorf("a later visit took %v", took)
		}
	})
}
