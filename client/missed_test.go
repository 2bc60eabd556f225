package client_test

import (
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/internal/client/folder"
)

// awayAndBack stops a reader for 30 rounds of one post each. It returns how many rounds the reader then has,
// and how many it says that it lacks.
func awayAndBack(w *testFederation, servers serverBehaviour) (has, missed uint64) {
	w.keepsRecent = true
	w.addOtherPosts(1)
	w.run()
	w.until(4, 0.5)
	w.stop()
	w.set(servers, everyone...)
	w.until(35, 0.05)
	w.run()
	w.until(38, 0.5)
	w.stop()
	for _, r := range w.recent.Since(2) {
		has, missed = has+uint64(len(r.Texts)), missed+r.Missed
	}
	return has, missed
}

func TestAReaderFetchesTheRoundsThatItMissed(t *testing.T) {
	t.Parallel()
	reading.simulate(t, period, 1, func(w *testFederation) {
		has, missed := awayAndBack(w, serverBehaviour{recordDelay: 10 * time.Millisecond})
		if _, _, admitted := w.traffic(35); has != 36 || missed != 0 || !admitted {
			t.Errorf("it has %d of 36 rounds, and misses %d; in its first round: %v", has, missed, admitted)
		}
	})
}

func TestAReaderThatCannotCatchUpNamesTheGapAndTakesPart(t *testing.T) {
	t.Parallel()
	reading.simulate(t, period, 1, func(w *testFederation) {
		has, missed := awayAndBack(w, serverBehaviour{recordDelay: period / 10})
		if _, _, admitted := w.traffic(37); has+missed != 36 || missed == 0 || !admitted {
			t.Errorf("it has %d of 36 rounds, and misses %d; back in the rounds: %v", has, missed, admitted)
		}
	})
}

// The disk has room for the outbox, but not for a page of posts. The reader then restarts.
func TestRoundsThatWereNeverWrittenAreNamedOrWrittenLater(t *testing.T) {
	t.Parallel()
	for _, roomAgain := range []bool{false, true} {
		reading.simulate(t, period, 1, func(w *testFederation) {
			w.keepsRecent = true
			w.addOtherPosts(1)
			w.run()
			w.until(4, 0.5)
			w.do(func() { w.folder.only, w.folder.lose, w.folder.refuse = folder.RecentFile(0), true, true })
			w.addOtherPosts(1000) // so that the ring moves on to other pages
			w.until(20, 0.5)
			if roomAgain {
				w.do(func() { w.folder.lose, w.folder.refuse = false, false })
			}
			w.until(22, 0.5)
			w.stop()
			w.do(func() { w.folder.lose, w.folder.refuse = false, false })
			w.run()
			w.until(24, 0.5)
			w.stop()
			var has, missed uint64
			for _, r := range w.recent.Since(2) {
				has, missed = has+min(uint64(len(r.Texts)), 1), missed+r.Missed
			}
			if has+missed != 22 || roomAgain != (missed == 0) {
				t.Errorf("with room again %v, it has %d of 22 rounds, and names %d as missed", roomAgain, has, missed)
			}
		})
	}
}
