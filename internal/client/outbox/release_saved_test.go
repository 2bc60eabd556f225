package outbox

import (
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/record"
)

// A visitor closes the tab after the changes are written, and before the next snapshot.
func TestTheChangesSaveARelease(t *testing.T) {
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

func TestTheChangesReleaseNoOtherPost(t *testing.T) {
	var box Outbox
	for id := range uint64(3) {
		must.Get(0, box.Add(id+1, "x", unguarded, written))
	}
	box.slots[2].salt = [2]uint64{}
	box.KeepAll(Missed)
	reopened := box
	if box.Releasable() != [Slots]uint64{1, 2} {
		t.Error("only a post that has a salt fits")
	}
	must.Get(0, box.Release(2, later))
	box.KeepAll(Copied)
	must.Get(0, box.Release(3, later))
	changes, _ := box.Changes(0)
	must.Get(0, reopened.Apply(changes))
	for _, p := range reopened.Posts() {
		if p.Kept() == 0 {
			t.Errorf("post %d is not kept", p.ID)
		}
	}
}
