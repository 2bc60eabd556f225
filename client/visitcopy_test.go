package client_test

import (
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/client"
	"github.com/lanternwall/lanternwall/internal/client/folder"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// One has a lag of two rounds, and the other of one.
var longPeriods = []time.Duration{20 * time.Minute, day}

// wantVisit checks that a visit which has just begun ends in time, and that the client is then silent.
func (w *testFederation) wantVisit(want client.Visit, within time.Duration) {
	w.t.Helper()
	took := w.awaitVisit()
	time.Sleep(time.Second)
	before := len(w.onTheWire())
	time.Sleep(time.Minute)
	if got := w.client.Status().Visit; got != want || took > within || len(w.onTheWire()) != before {
		w.t.Errorf("the visit was %s after %v, want %s; then came %v", got, took, want, w.onTheWire()[before:])
	}
}

// backUp returns a function that puts the folder back as it is now. The client must be stopped for both.
func (w *testFederation) backUp() (restore func()) {
	outbox := must.Get(w.folder.ReadFile(folder.OutboxFile))
	return func() { w.folder.Memory.WriteFile(folder.OutboxFile, outbox) }
}

func TestAVisitorThatHasLostItsOutboxLosesNoRound(t *testing.T) {
	for _, period := range longPeriods {
		for round, want := range map[uint64]client.Visit{3: client.Unsure, 4: client.Entered} {
			factored.simulate(t, period, 1, func(w *testFederation) {
				w.visit(3)
				w.until(round, 0.6)
				w.runFrom(&folderWithout{w.folder, folder.OutboxFile})
				w.post("new")
				w.wantVisit(want, 5*time.Second)
				w.crash()
				w.until(round+1, 0.5)
				w.run()
				w.wantVisit(client.Entered, 5*time.Second)
				w.until(round+3, 0.5)
				w.wantPublished("new", round+1)
			})
		}
	}
}

func TestAVisitorWithARestoredFolderLosesNoRoundAndPublishesNothingTwice(t *testing.T) {
	for _, period := range longPeriods {
		for round, want := range map[uint64]client.Visit{3: client.Unsure, 4: client.Entered} {
			factored.simulate(t, period, 1, func(w *testFederation) {
				w.changeNonces()
				w.arrive(2, 0.5)
				w.post("once")
				w.stop()
				restore := w.backUp()
				w.visit(3)
				restore()
				w.until(round, 0.6)
				w.run()
				w.wantVisit(want, 5*time.Second)
				w.crash()
				w.until(round+1, 0.5)
				w.run()
				w.wantVisit(client.Entered, 5*time.Second)
				w.until(round+3, 0.5)
				w.wantPublished("once", 3)
				w.wantKept(client.Copied)
			})
		}
	}
}

// Two liars hide the admission, beside a server that has yet to hear of it, so the copy makes a header of its own. If
// they only name a false header, it makes none. Its owner may leave before it learns more.
func TestACopyThatHasMadeASecondHeaderLeavesAndIsInTheNextRound(t *testing.T) {
	liars := firstChoices(t, 1)
	for _, c := range []struct{ stays, hidden bool }{{true, true}, {false, true}, {true, false}, {false, false}} {
		factored.simulate(t, day, 1, func(w *testFederation) {
			w.visit(2)
			restore := w.backUp()
			w.visit(3)
			restore()
			w.set(serverBehaviour{status: func(s *wire.Status) { s.Last.Header[0]++ }}, liars...)
			if c.hidden {
				var first sync.Once
				w.set(hidesCopy, liars...)
				w.set(serverBehaviour{status: func(s *wire.Status) {
					first.Do(func() { hidesCopy.status(s) })
				}}, allBut(liars)...)
			}
			w.do(func() { clear(w.headers); clear(w.uploads) })
			w.run()
			if c.stays {
				w.wantVisit(client.Unsure, time.Minute)
			}
			time.Sleep(2 * time.Second)
			w.crash()
			if _, uploads, _ := w.traffic(3); len(uploads) > 0 != c.hidden {
				t.Errorf("%+v: the copy sent a header to %v", c, uploads)
			}
			w.set(serverBehaviour{}, liars...)
			w.until(4, 0.5)
			w.run()
			w.wantVisit(client.Entered, 5*time.Second)
		})
	}
}

// A new outbox is copied while its client is cut off, and the copy publishes the post. Two liars then
// make that admission seem older than the outbox.
func TestTrapLiarsCannotPassOffACopyAsTheLostOutbox(t *testing.T) {
	liars := firstChoices(t, 1)
	factored.simulate(t, day, 1, func(w *testFederation) {
		w.changeNonces()
		w.autosaves = true
		offline := w.canGoDeaf()
		offline.Store(true)
		w.until(3, 0.999)
		w.runFrom(&folderWithout{w.folder, folder.OutboxFile})
		w.post("once")
		w.until(4, 0)
		stop := w.runCopy()
		time.Sleep(3 * time.Minute)
		stop()
		w.set(serverBehaviour{status: func(s *wire.Status) { s.Next += 100 }}, liars...)
		offline.Store(false)
		w.wantVisit(client.Unsure, 5*time.Minute)
		w.crash()
		w.arrive(5, 0.5)
		w.wantKept(client.Copied)
		w.crash()
		w.until(6, 0.5)
		w.wantPublished("once", 4)
	})
}

func TestAnOutboxThatWasBegunAnewWaitsOffTheNetwork(t *testing.T) {
	withPage.simulate(t, day, 1, func(w *testFederation) {
		w.until(3, 0.5)
		w.runFrom(&folderWithout{w.folder, folder.OutboxFile})
		time.Sleep(visitPause / 2)
		w.stop()
		w.run()
		time.Sleep(89 * time.Second)
		if trace := w.onTheWire(); len(trace) > 0 {
			t.Errorf("servers see how long its owner stays:\n%s", strings.Join(trace, "\n"))
		}
		w.wantVisit(client.Entered, 5*time.Second)
	})
}

// The copy starts at once. Its wait must outlast the time in which its original would take it for the lost outbox.
func TestAnEarlyCopyOfANewOutboxPublishesNothingTwiceInLongRounds(t *testing.T) {
	const period = 61 * time.Second
	for back := 90 * time.Second; back < 3*period; back += 10 * time.Second {
		factored.simulate(t, period, 1, func(w *testFederation) {
			w.autosaves = true
			offline := w.canGoDeaf()
			offline.Store(true)
			w.until(3, 0.3)
			w.runFrom(&folderWithout{w.folder, folder.OutboxFile})
			w.post("once")
			time.Sleep(4 * time.Second)
			stop := w.runCopy()
			time.Sleep(back + 2*time.Second)
			stop()
			offline.Store(false)
			w.until(10, 0.5)
			w.wantPublished("once", 4)
		})
	}
}

func TestTrapTwoLiarsCannotMakeAVisitorYield(t *testing.T) {
	liars := firstChoices(t, 1)
	factored.simulate(t, day, 1, func(w *testFederation) {
		w.set(serverBehaviour{status: func(s *wire.Status) { s.Last.Round = 2 }}, liars...)
		w.until(2, 0.5)
		w.run()
		w.wantVisit(client.Entered, 5*time.Second)
	})
}
