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

// The write before the header fails, so the client is not in that round, and hangs up until the next.
func TestAPostThatAFailedWriteKeptAtHomeCanBeCancelled(t *testing.T) {
	for _, lost := range []bool{false, true} {
		withPage.simulate(t, day, 1, func(w *testFederation) {
			w.growCrowdAt(2)
			w.visit(2, "second thoughts")
			w.until(3, 0.5)
			w.run()
			time.Sleep(visitPause - time.Second)
			w.failWrites("", true, lost)
			w.awaitVisit()
			w.failWrites("", false, false)
			if _, uploads, _ := w.traffic(3); len(uploads) > 0 {
				t.Fatalf("the client uploaded to %v", uploads)
			}
			if p := w.client.Waiting()[0]; p.Sent || w.client.Cancel(p.ID) != nil {
				t.Errorf("it is too late to cancel %+v", p)
			}
			time.Sleep(4 * time.Second)
			w.crash()
			w.visit(4)
			w.until(5, 0.5)
			w.wantPublished("second thoughts")
		})
	}
}
