package client_test

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/client"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/ui/page/view"
)

// Two posts wait. At each moment around the cut-off, both are cancelled.
func TestThePageOffersCancelJustWhileItWorks(t *testing.T) {
	t.Parallel()
	leaving := 0
	for moment := 0.05; moment < 0.7; moment += 0.05 {
		withPage.simulate(t, period, 1, func(w *testFederation) {
			w.run()
			w.until(3, 0)
			w.post("first")
			w.post("second")
			w.until(3, moment)

			v := view.New(view.Options{})
			v.Attach(w.client)
			var s view.State
			_, reply := v.Answer(t.Context(), "GET", "state", nil)
			must.Get(0, json.Unmarshal(reply, &s))
			v.Answer(t.Context(), "POST", "cancel", nil)
			time.Sleep(4 * period)
			for _, p := range s.Posts {
				if rounds := w.published(p.Text); p.Late != (len(rounds) > 0) {
					t.Errorf("at %.2f of the period the page has %+v, and after Cancel the post is in rounds %v", moment, p, rounds)
				}
				if p.Late && p.Steps[len(p.Steps)-1] == client.Queued {
					leaving++
				}
			}
		})
	}
	if leaving == 0 {
		t.Error("no moment fell between the cut-off and the upload")
	}
}

// The client has no line, so it knows no cut-off, and the page offers Cancel. The line then comes back at once.
func TestAPostThatIsCancelledOfflineStaysOut(t *testing.T) {
	t.Parallel()
	tookPart := 0
	for moment := 0.25; moment < 0.8; moment += 0.05 {
		simulate(t, period, 1, func(w *testFederation) {
			w.run()
			w.until(3, 1)
			w.set(serverBehaviour{dead: true}, everyone...)
			w.until(5, 0.1)
			id := w.post("second thoughts")
			w.until(7, moment)
			if w.client.Leaving() != 0 || w.client.Cancel(id) != nil {
				t.Fatal("Cancel is not on offer")
			}
			w.set(serverBehaviour{}, everyone...)
			w.until(10, 0)
			w.wantPublished("second thoughts")
			if _, _, admitted := w.traffic(7); admitted {
				tookPart++
			}
		})
	}
	if tookPart == 0 {
		t.Error("the client was never back in time for that round")
	}
}

func TestAPostCountsAsWaitingUntilTheFolderHasLostIt(t *testing.T) {
	t.Parallel()
	withPage.simulate(t, period, 1, func(w *testFederation) {
		w.set(serverBehaviour{dead: true}, everyone...)
		w.run()
		id := w.post("second thoughts")
		time.Sleep(period)
		w.failWrites("", true, true)
		w.client.Cancel(id)
		time.Sleep(3 * period)
		if queue := w.client.Waiting(); len(queue) != 1 || queue[0].ID != id || !queue[0].Cancelling {
			t.Errorf("while nothing can be written, the queue is %+v", queue)
		}
		w.failWrites("", false, false)
		time.Sleep(period)
		if queue := w.client.Waiting(); len(queue) != 0 {
			t.Errorf("the queue is still %+v", queue)
		}
	})
}
