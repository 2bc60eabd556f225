package client_test

import (
	"testing"

	"github.com/lanternwall/lanternwall/client"
	"github.com/lanternwall/lanternwall/internal/sys/knownbug"
	"github.com/lanternwall/lanternwall/internal/sys/must"
)

// cancelAndRestore cancels a post, stops the client in a round, and starts it from a backup that has the post.
func (w *testFederation) cancelAndRestore(round uint64) {
	w.run()
	w.until(3, 0.9)
	id := w.post("regretted")
	w.stop()
	restore := w.backUp()
	w.run()
	must.Get(0, w.client.Cancel(id))
	w.until(round, 0.05)
	w.stop()
	restore()
	w.run()
	w.until(10, 0.05)
	w.wantPublished("regretted")
}

func TestACancelledPostFromABackupIsKeptIfTheClientTookPartSince(t *testing.T) {
	t.Parallel()
	factored.simulate(t, period, 1, func(w *testFederation) {
		w.cancelAndRestore(5)
		w.wantKept(client.Copied)
	})
}

func TestABackupUndoesNoCancel(t *testing.T) {
	knownbug.Mark(t, "undone-cancel")
	factored.simulate(t, period, 1, func(w *testFederation) { w.cancelAndRestore(4) })
}
