package client_test

import (
	"testing"
	"time"
)

func TestAPostIsCalledSavedOnlyWithTheReceiptsOfItsRound(t *testing.T) {
	for _, censored := range []bool{false, true} {
		withPage.simulate(t, day, 1, func(w *testFederation) {
			w.growCrowdAt(2)
			w.visit(2, "news")
			w.set(serverBehaviour{withhold: censored}, 1, 2, 3, 4, 5, 6, 7)
			w.until(3, 0.5)
			w.run()
			time.Sleep(5 * time.Minute)
			if queue := w.client.Waiting(); len(queue) != 1 || queue[0].Saved == censored {
				t.Errorf("censored: %v, and the queue is %+v", censored, queue)
			}
		})
	}
}
