package recent

import (
	"bytes"
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/record"
)

func round(number uint64, posts int) *record.Record {
	r := &record.Record{Number: number, Closed: time.Unix(int64(number), 0)}
	for i := range posts {
		r.Posts = append(r.Posts, record.Post{Text: fmt.Sprintf("%080d%080d", number, i)})
	}
	return r
}

// Only the pages that Add names are saved, and the ring is read back from those after every round.
func TestTheNewestPostsOutliveRestarts(t *testing.T) {
	var disk [Pages][]byte
	var all []string
	ring := new(Ring)
	for number, posts := range []int{1, 0, 3000, 5, 20000, 7000, 1, 60000, 2} {
		r := round(uint64(number), posts)
		for _, p := range r.Posts {
			all = append(all, p.Text)
		}
		for _, i := range ring.Add(r) {
			disk[i] = ring.Snapshot(i)
			if len(disk[i]) != PageSize {
				t.Fatalf("a page of %d bytes", len(disk[i]))
			}
		}
		before := ring.Since(0)
		ring = new(Ring)
		for i, snapshot := range disk {
			ring.Load(i, snapshot)
		}
		if ring.Add(r) != nil || !reflect.DeepEqual(ring.Since(0), before) {
			t.Fatalf("round %d: the restart changed something, or the round was taken twice", number)
		}
		var kept []string
		for _, r := range before {
			kept = append(kept, r.Texts...)
		}
		if len(kept) < min(len(all), 22000) || !slices.Equal(kept, all[len(all)-len(kept):]) {
			t.Fatalf("round %d: the %d posts kept are not the newest", number, len(kept))
		}
	}
	if got := ring.Since(8); len(got) != 1 || len(got[0].Texts) != 2 {
		t.Errorf("%d rounds from the last on", len(got))
	}
}

func FuzzLoad(f *testing.F) {
	var ring Ring
	ring.Add(round(7, 2))
	f.Add(ring.Snapshot(0)[:400])
	f.Fuzz(func(t *testing.T, snapshot []byte) {
		var ring, again Ring
		ring.Load(0, snapshot)
		again.Load(0, ring.Snapshot(0))
		if !bytes.Equal(again.Snapshot(0), ring.Snapshot(0)) {
			t.Error("the page does not encode back to itself")
		}
	})
}
