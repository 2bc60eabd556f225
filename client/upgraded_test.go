package client_test

import (
	"crypto/ed25519"
	"io/fs"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/lanternwall/lanternwall/client"
	"github.com/lanternwall/lanternwall/internal/client/folder"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// A folderWithout cannot read a file, as if it had been deleted.
type folderWithout struct {
	client.Folder
	name string
}

func (f *folderWithout) ReadFile(name string) ([]byte, error) {
	if name == f.name {
		return nil, fs.ErrNotExist
	}
	return f.Folder.ReadFile(name)
}

func TestADeletedOutboxIsNotTakenForACopy(t *testing.T) {
	t.Parallel()
	for _, back := range []struct {
		round uint64
		share float64
	}{{4, 0.7}, {5, 0.05}, {9, 0.05}} {
		factored.simulate(t, period, 1, func(w *testFederation) {
			w.run()
			w.until(4, 0.65)
			w.stop()
			w.until(back.round, back.share)
			w.runFrom(&folderWithout{w.folder, folder.OutboxFile})
			w.post("new")
			w.until(12, 0.05)
			if len(w.published("new")) != 1 || strings.Contains(w.eventLog(), "kept") {
				t.Errorf("back at %v:%s", back, w.eventLog())
			}
		})
	}
}

// The new outbox is copied while its client is cut off, and the copy publishes the post.
func TestACopyOfAnOutboxThatWasBegunAnewIsFound(t *testing.T) {
	t.Parallel()
	factored.simulate(t, period, 1, func(w *testFederation) {
		w.changeNonces()
		w.autosaves = true
		offline := w.canGoDeaf()
		offline.Store(true)
		w.until(3, 0.05)
		w.runFrom(&folderWithout{w.folder, folder.OutboxFile})
		w.post("once")
		w.until(6, 0.05)
		stop := w.runCopy()
		w.until(10, 0.05)
		stop()
		offline.Store(false)
		w.until(17, 0.05)
		w.wantPublished("once", 9)
		w.wantKept(client.Copied)
	})
}

// The same, but the copy starts at once, when its admission could still be taken for the lost outbox's.
func TestAnEarlyCopyOfAnOutboxThatWasBegunAnewPublishesNothingTwice(t *testing.T) {
	t.Parallel()
	for _, last := range []uint64{3, 4, 5, 6} { // the copy's last round
		factored.simulate(t, period, 1, func(w *testFederation) {
			w.autosaves = true
			offline := w.canGoDeaf()
			offline.Store(true)
			w.until(3, 0.05)
			w.runFrom(&folderWithout{w.folder, folder.OutboxFile})
			w.post("once")
			w.until(3, 0.1)
			stop := w.runCopy()
			w.until(last+1, 0.05)
			stop()
			offline.Store(false)
			w.until(14, 0.05)
			if rounds := w.published("once"); len(rounds) != 1 {
				t.Errorf("a copy until round %d: the post is in the rounds %v:%s", last, rounds, w.eventLog())
			}
		})
	}
}

// The wait for a copy's sake ends with the new outbox's first round.
func TestAnOutboxThatWasBegunAnewWaitsNoMoreAfterARound(t *testing.T) {
	t.Parallel()
	factored.simulate(t, period, 1, func(w *testFederation) {
		w.until(3, 0.05)
		w.runFrom(&folderWithout{w.folder, folder.OutboxFile})
		w.until(4, 0.05)
		w.stop()
		w.run()
		w.post("new")
		w.until(5, 0.05)
		w.wantPublished("new", 4)
	})
}

func (w *testFederation) canGoDeaf() *atomic.Bool {
	offline := new(atomic.Bool)
	w.hooks.Conn = func(_ int, _ ed25519.PrivateKey, conn wire.Conn) wire.Conn { return deafConn{conn, offline} }
	return offline
}
