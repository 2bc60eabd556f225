package client_test

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/client"
)

// The owner presses Cancel, and closes the tab before that is saved. They come back at any point of a round.
func TestACancelThatWasNotSavedCanBeRepeated(t *testing.T) {
	t.Parallel()
	for back := 0.05; back < 1; back += 0.15 {
		withPage.simulate(t, period, 1, func(w *testFederation) {
			w.run()
			w.until(3, 0.6)
			id := w.post("second thoughts")
			w.until(3, 0.95)
			w.client.Cancel(id)
			w.kill()
			w.until(5, back)
			w.run()
			s := w.client.Status()
			if !s.Interrupted || time.Until(s.GraceUntil) != 2*period {
				t.Errorf("interrupted %v, with %v to cancel", s.Interrupted, time.Until(s.GraceUntil))
			}
			time.Sleep(time.Until(s.GraceUntil) - time.Millisecond)
			if queue := w.client.Waiting(); len(queue) != 1 || !queue[0].Found || w.client.Leaving() != 0 || w.client.Cancel(id) != nil {
				t.Errorf("back at %.2f, the queue is %+v:%s", back, queue, w.eventLog())
			}
			w.until(11, 0.05)
			w.wantPublished("second thoughts")
		})
	}
}

func TestOnlyAPostThatWasFoundWaitsForTheGraceAndThenGoes(t *testing.T) {
	t.Parallel()
	withPage.simulate(t, period, 1, func(w *testFederation) {
		w.run()
		w.until(3, 0.9)
		w.post("found")
		w.stop()
		w.until(4, 0.05)
		w.run()
		w.post("new")
		w.until(5, cutOff+0.001)
		if queue := w.client.Waiting(); w.client.Status().Interrupted || w.client.Leaving() != 0 || !queue[0].Found {
			t.Errorf("the queue is %+v", queue)
		}
		w.until(6, 0.1)
		if w.client.Waiting()[0].Found {
			t.Error("the grace has not ended")
		}
		w.until(8, 0.05)
		w.wantPublished("new", 4)
		w.wantPublished("found", 6)
	})
}

// canSleep returns a sleep as the client sees it: the date leaps ahead of the monotonic clock.
func (w *testFederation) canSleep() (sleepMachine func()) {
	var ahead atomic.Int64
	w.hooks.Wall = func() time.Time { return time.Now().Add(time.Duration(ahead.Load())) }
	return func() { ahead.Add(int64(time.Hour)) }
}

// The grace shows neither on the wire nor on the disk.
func TestAPostGivesTimeToCancelAfterASleep(t *testing.T) {
	t.Parallel()
	for name, prepare := range map[string]func(*testFederation) func(){
		"sleep": (*testFederation).canSleep,
		"pause": func(w *testFederation) func() { w.pauseMachineAt(3, 10*time.Second); return func() {} },
	} {
		var traces [][]string
		for _, do := range []string{"nothing", "post", "cancel"} {
			withPage.simulate(t, period, 1, func(w *testFederation) {
				sleepMachine := prepare(w)
				w.run()
				w.until(4, 0.7)
				var id client.PostID
				if do != "nothing" {
					id = w.post("text")
				}
				first := w.client.Status().GraceUntil
				w.until(4, 0.9)
				sleepMachine()
				time.Sleep(period)
				until := w.client.Status().GraceUntil
				if until.Equal(first) {
					t.Fatalf("%s: no grace", name)
				}
				time.Sleep(time.Until(until) - time.Millisecond)
				if queue := w.client.Waiting(); do != "nothing" && (len(queue) != 1 || !queue[0].Found) {
					t.Errorf("%s: the queue is %+v:%s", name, queue, w.eventLog())
				}
				if do == "cancel" {
					w.client.Cancel(id)
				}
				time.Sleep(4 * period)
				if rounds := w.published("text"); len(rounds) > 0 != (do == "post") {
					t.Errorf("%s, %s: the post is in the rounds %v", name, do, rounds)
				}
				w.do(func() { traces = append(traces, slices.Sorted(slices.Values(w.traced))) })
			})
		}
		if !slices.Equal(traces[0], traces[1]) || !slices.Equal(traces[0], traces[2]) {
			t.Errorf("%s: the traces differ", name)
		}
	}
}
