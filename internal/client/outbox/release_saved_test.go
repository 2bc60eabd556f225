package outbox

import (
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/internal/sys/knownbug"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/record"
)

// A visitor closes the tab after the changes are written, and before the next snapshot.
func TestTheChangesSaveARelease(t *testing.T) {
	knownbug.Mark(t, "forgotten-release")
	var box Outbox
	must.Get(0, box.Add(1, "x", unguarded, written))
	box.Take(anyRound(5, 0))
	box.Settle(&record.Record{Number: 5, Verdict: record.Verdict{Outcome: record.Voided}}, Evidence{})
	reopened := box
	must.Get(0, box.Release(1, later.Add(-time.Millisecond)))
	changes, _ := box.Changes(0)
	must.Get(0, reopened.Apply(changes))
	if box.Take(anyRound(7, 0)).ID != 1 {
		t.Fatal("the post does not go even with no restart")
	}
	if reopened.Take(anyRound(7, 0)).ID != 1 {
		t.Errorf("after a restart the post is kept again: %s", reopened.slots[0].Kept().Why())
	}
}
