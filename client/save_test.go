package client_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/client"
	"github.com/lanternwall/lanternwall/internal/client/folder"
	"github.com/lanternwall/lanternwall/internal/client/outbox"
	"github.com/lanternwall/lanternwall/record"
)

const autosaveInterval = 3 * time.Second

// writes returns the times at which a file was written, and how many bytes that came to.
func (w *testFederation) writes(file string) (times []time.Duration, bytes int) {
	w.do(func() {
		for _, line := range w.traced {
			var at, size int
			var name string
			fmt.Sscanf(line, "%d sync %d bytes to %s", &at, &size, &name)
			if name == file {
				times, bytes = append(times, time.Duration(at)), bytes+size
			}
		}
	})
	return times, bytes
}

// failWrites makes the writes of one file fail, or of all. They land, or they do not.
func (w *testFederation) failWrites(only string, fail, lose bool) {
	w.do(func() { w.folder.only, w.folder.refuse, w.folder.lose = only, fail, fail && lose })
}

// kill is a crash in which the client hears of no write that did not land.
func (w *testFederation) kill() {
	w.failWrites("", true, true)
	w.stop()
	w.failWrites("", false, false)
}

func (w *testFederation) eventCount(kind client.Kind, id client.PostID) (times int) {
	w.do(func() {
		for _, e := range w.events {
			if e.Kind == kind && e.Post == id {
				times++
			}
		}
	})
	return times
}

func TestAutosavingKeepsTimeWhateverTheNetworkDoes(t *testing.T) {
	t.Parallel()
	manners := map[string]serverBehaviour{"well": {}, "dead": {dead: true}, "stalled": {stalled: true}, "paused": {paused: true}}
	for name, m := range manners {
		withPage.simulate(t, period, 1, func(w *testFederation) {
			w.set(m, everyone...)
			w.run()
			for i := range 10 {
				time.Sleep(period + 371*time.Millisecond)
				id := w.post(fmt.Sprint(i))
				time.Sleep(autosaveInterval + 1100*time.Millisecond)
				if w.eventCount(client.Queued, id) != 1 {
					t.Errorf("%s: post %d was not saved once:%s", name, i, w.eventLog())
				}
			}
			times, bytes := w.writes(folder.ChangesFile)
			whole, _ := w.writes(folder.OutboxFile)
			whole = slices.Delete(whole, 1, 2) // the start has two writes, the first without a note of the changes
			for at := times[0]; at < time.Since(w.start); at += autosaveInterval {
				standsIn := slices.ContainsFunc(whole, func(then time.Duration) bool {
					return then < at && at < then+time.Second
				})
				if at > times[0] && slices.Contains(times, at) == standsIn {
					t.Errorf("%s: at %v the changes are written at %v, and the outbox at %v", name, at, times, whole)
				}
			}
			offBeat := slices.ContainsFunc(times, func(at time.Duration) bool {
				return (at-times[0])%autosaveInterval != 0
			})
			if offBeat || bytes > 4096*len(times) || len(whole) > 14 {
				t.Errorf("%s: %d bytes of changes at %v, and the outbox at %v", name, bytes, times, whole)
			}
		})
	}
}

// Even when saving takes nearly all the time, the client's traffic is that of one that does not save.
func TestAutosavingDoesNotShowOnTheNetwork(t *testing.T) {
	t.Parallel()
	var traffic [][]string
	for _, s := range []testConfig{reading, withPage} {
		s.simulate(t, period, 1, func(w *testFederation) {
			w.folder.slow = autosaveInterval - time.Millisecond
			if !s.autosaves {
				time.Sleep(2*w.folder.slow + 7*time.Nanosecond) // the other first dials so much later, and no server sees it start
			}
			w.run()
			w.post("text")
			w.until(8, 0.05)
			if times, _ := w.writes(folder.ChangesFile); len(times) > 0 != s.autosaves {
				t.Errorf("%v: %d writes of the changes", s, len(times))
			}
			w.do(func() {
				seen := slices.Sorted(slices.Values(w.traced))
				traffic = append(traffic, slices.DeleteFunc(seen, func(line string) bool {
					return strings.Contains(line, " sync ")
				}))
			})
		})
	}
	if !slices.Equal(traffic[0], traffic[1]) {
		t.Errorf("without:\n%.2000q\nwith:\n%.2000q", traffic[0], traffic[1])
	}
}

func TestAFailedAutosaveIsReportedAndPromisesNothing(t *testing.T) {
	t.Parallel()
	withPage.simulate(t, period, 1, func(w *testFederation) {
		w.set(serverBehaviour{dead: true}, everyone...)
		w.run()
		id := w.post("old")
		time.Sleep(time.Second)
		w.failWrites("", true, true)
		w.client.Cancel(id)
		w.post("new")
		time.Sleep(3 * period)
		w.wantEvents(" accepted queued accepted")
		if problem := w.client.Status().Problem; !strings.Contains(fmt.Sprint(problem), "cannot write") {
			t.Errorf("the problem is %v", problem)
		}
		w.failWrites("", false, false)
		time.Sleep(autosaveInterval)
		w.wantEvents(" accepted queued accepted queued cancelled")
		if problem := w.client.Status().Problem; problem != client.ErrUnreachable {
			t.Errorf("the problem is still %v", problem)
		}
	})
}

func TestWithNoNetworkEveryPostIsSavedAndACancelledOneIsErased(t *testing.T) {
	t.Parallel()
	withPage.simulate(t, period, 1, func(w *testFederation) {
		w.set(serverBehaviour{dead: true}, everyone...)
		w.run()
		time.Sleep(time.Second)
		var ids []client.PostID
		for range outbox.Slots {
			ids = append(ids, w.post("text"))
		}
		w.client.Cancel(ids[0])
		time.Sleep(autosaveInterval)
		story := w.eventLog()
		if strings.Count(story, "queued") != outbox.NewSlots || w.eventCount(client.Withdrawn, ids[0]) != 1 {
			t.Errorf("after one save:%s", story)
		}
		time.Sleep(2 * period)
		if story := w.eventLog(); strings.Count(story, "queued") != outbox.Slots || !strings.HasSuffix(story, "cancelled") {
			t.Errorf("after two periods:%s", story)
		}
		w.kill()
		w.run()
		if len(w.client.Waiting()) != outbox.Slots-1 {
			t.Errorf("%d posts are left", len(w.client.Waiting()))
		}
	})
}

// The outbox file is full, one of its posts is published, and a new one takes that slot.
func TestANewPostTakesTheSlotOfAPublishedOne(t *testing.T) {
	t.Parallel()
	withPage.simulate(t, period, 1, func(w *testFederation) {
		w.run()
		for range outbox.Slots {
			w.post("old")
		}
		w.until(3, 0.05)
		w.post("new")
		time.Sleep(autosaveInterval)
		w.kill()
		w.run()
		if queue := w.client.Waiting(); len(queue) != outbox.Slots || queue[outbox.Slots-1].Text != "new" {
			t.Errorf("the queue is %v", queue)
		}
	})
}

// Posts, cancellations, crashes, failing writes and failing rounds come at random.
// A post that was called queued comes out once, unless its owner cancelled it. One that
// was called withdrawn while in no round, or cancelled, never does. None comes out twice.
func TestTrapACrashUndoesNothingThatWasReported(t *testing.T) {
	t.Parallel()
	for seed := range byte(12) {
		withPage.simulate(t, period, seed, func(w *testFederation) {
			dice := rand.New(rand.NewPCG(uint64(seed), 0))
			w.abort(4, record.GaveUp)
			w.folder.slow = time.Duration(seed%2) * 2 * time.Second // so that a round's write overtakes
			w.run()
			var ids []client.PostID
			asked, never := map[client.PostID]bool{}, map[client.PostID]bool{}
			for range 90 {
				time.Sleep(time.Duration(dice.Int64N(int64(5 * time.Second))))
				queue := w.client.Waiting()
				for _, p := range queue {
					never[p.ID] = never[p.ID] || w.eventCount(client.Withdrawn, p.ID) > 0 && !p.Sent
				}
				switch n := dice.IntN(10); {
				case n < 3 && len(queue) < 4:
					ids = append(ids, w.post(fmt.Sprint("post ", len(ids))))
				case n == 3 && len(queue) > 0:
					id := queue[dice.IntN(len(queue))].ID
					asked[id] = true
					w.client.Cancel(id)
				case n == 4:
					file := []string{"", folder.OutboxFile, folder.ChangesFile}[dice.IntN(3)]
					w.failWrites(file, true, dice.IntN(2) == 0)
				case n == 5:
					w.failWrites("", false, false)
				case n == 6:
					w.kill()
					w.run()
				}
			}
			w.failWrites("", false, false)
			time.Sleep(8 * period)
			for i, id := range ids {
				times := len(w.published(fmt.Sprint("post ", i)))
				owed, never := w.eventCount(client.Queued, id) > 0 && !asked[id], never[id] || w.eventCount(client.Cancelled, id) > 0
				if times > 1 || owed && times == 0 || never && times > 0 || w.eventCount(client.Queued, id) > 1 {
					t.Errorf("seed %d: post %d came out %d times (owed %t, never %t)", seed, i, times, owed, never)
				}
			}
		})
	}
}
