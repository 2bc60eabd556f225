package client_test

import (
	"testing"

	"github.com/lanternwall/lanternwall/client"
)

// The client has the terms of rounds 3 and 4, and then loses its line. No round's write follows round 4.
func TestACancelledPostThatNeverLeftStaysSoAfterACrash(t *testing.T) {
	t.Parallel()
	withPage.simulate(t, period, 1, func(w *testFederation) {
		w.run()
		w.until(3, 0.05)
		w.set(serverBehaviour{dead: true}, everyone...)
		w.until(3, 0.95)
		id := w.post("text")
		w.until(4, 0.7)
		if !w.client.Waiting()[0].Sent {
			t.Fatal("round 4 has not taken the post")
		}
		w.until(5, 0.5)
		if err := w.client.Cancel(id); err != nil {
			t.Fatal(err)
		}
		w.until(5, 0.9)
		if w.eventCount(client.Withdrawn, id) == 0 {
			t.Fatalf("the cancellation is not saved:%s", w.eventLog())
		}
		w.crash()
		w.run()
		w.until(6, 0.9)
		if queue := w.client.Waiting(); len(queue) > 0 {
			t.Errorf("the queue is %+v", queue)
		}
	})
}
