package recent

import (
	"bytes"
	"fmt"
	"reflect"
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
// It must hold the newest rounds, each of them whole, and drop one only if it would pass 22,000 posts.
func TestTheNewestRoundsOutliveRestarts(t *testing.T) {
	var disk [Pages][]byte
	var all []Round
	ring := new(Ring)
	for number, posts := range []int{1, 0, 3000, 5, 20000, 7000, 1, 60000, 2, 22000, 900} {
		r := round(uint64(number), posts)
		if posts > 0 && posts < 60000 { // which is more than the ring holds
			all = append(all, Round{Number: r.Number, Closed: r.Closed})
			for _, p := range r.Posts {
				all[len(all)-1].Texts = append(all[len(all)-1].Texts, p.Text)
			}
		}
		for _, i := range ring.Add(r) {
			disk[i] = ring.Snapshot(i)
			if len(disk[i]) != PageSize {
				t.Fatalf("a page of %d bytes", len(disk[i]))
			}
		}
		kept := ring.Since(0)
		ring = load(disk)
		if ring.Add(r) != nil || !reflect.DeepEqual(ring.Since(0), kept) {
			t.Fatalf("round %d: the restart changed something, or the round was taken twice", number)
		}
		dropped := len(all) - len(kept)
		if !reflect.DeepEqual(kept, all[dropped:]) {
			t.Fatalf("round %d: the %d rounds kept are not the newest, or not whole", number, len(kept))
		}
		withOneMore := 0
		for _, r := range all[max(dropped-1, 0):] {
			withOneMore += len(r.Texts)
		}
		if dropped > 0 && withOneMore <= 22000 {
			t.Fatalf("round %d: there was room for one more round", number)
		}
	}
	if got := ring.Since(10); len(got) != 1 || len(got[0].Texts) != 900 {
		t.Errorf("%d rounds from the last on", len(got))
	}
}

func load(disk [Pages][]byte) *Ring {
	ring := new(Ring)
	for i, snapshot := range disk {
		ring.Load(i, snapshot)
	}
	return ring
}

// The ring has wrapped, and a round spans three pages. Any of their writes may be lost.
func TestNoLostWriteLeavesPartOfARound(t *testing.T) {
	var before [Pages][]byte
	ring := new(Ring)
	for n := range uint64(50) {
		ring.Add(round(n, 500))
	}
	for i := range before {
		before[i] = ring.Snapshot(i)
	}
	last := round(50, 3500)
	changed := ring.Add(last)
	for written := range 1 << len(changed) {
		disk := before
		for bit, i := range changed {
			if written>>bit&1 == 1 {
				disk[i] = ring.Snapshot(i)
			}
		}
		again := load(disk)
		again.Add(last)
		kept := again.Since(0)
		for i, r := range kept {
			if want := map[bool]int{false: 500, true: 3500}[i == len(kept)-1]; len(r.Texts) != want || i > 0 && r.Number <= kept[i-1].Number {
				t.Errorf("pages %03b: round %d is in place %d, with %d posts", written, r.Number, i, len(r.Texts))
			}
		}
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

// After a restart, a client verifies its last two rounds again, perhaps from another server.
func TestAFullerCopyOfAKeptRoundFillsIt(t *testing.T) {
	var g Ring
	lacking := round(5, 2)
	lacking.Posts[1] = record.Post{Withheld: &record.Notice{}}
	g.Add(lacking)
	g.Add(round(5, 2))
	g.Add(lacking)
	if kept := g.Since(0); len(kept) != 1 || kept[0].Texts[1] != round(5, 2).Posts[1].Text {
		t.Errorf("it has %v", kept)
	}
}

func TestAGapIsKeptOnceAndLeavesOutWhatTheRingHas(t *testing.T) {
	var g, loaded Ring
	for _, step := range [][2]uint64{{0, 5}, {6, 6}, {3, 20}, {3, 20}, {0, 30}} {
		g.Skip(step[0], round(step[1], 1))
		g.Add(round(step[1], 1))
	}
	loaded.Load(0, g.Snapshot(0))
	var got [][2]uint64
	for _, r := range loaded.Since(0) {
		got = append(got, [2]uint64{r.Number, r.Missed})
	}
	if want := [][2]uint64{{5, 0}, {6, 0}, {19, 13}, {20, 0}, {29, 9}, {30, 0}}; !reflect.DeepEqual(got, want) {
		t.Errorf("it has %v", got)
	}
}

func TestRoundsWithoutPostsTakeNoRoomAndAreNoGap(t *testing.T) {
	var disk [Pages][]byte
	ring := new(Ring)
	ring.Add(round(1, 1))
	for n := range uint64(20_000) {
		ring.Add(round(2+n, 0))
	}
	disk[0] = ring.Snapshot(0)
	if ring = load(disk); ring.Skip(20_002, round(20_002, 0)) != nil || len(ring.Since(0)) != 1 {
		t.Errorf("it has %v", ring.Since(0))
	}
	if ring.Skip(20_005, round(20_005, 0)); ring.Since(2)[0].Missed != 3 {
		t.Errorf("after three rounds were lost it has %v", ring.Since(0))
	}
}

func TestALostPageLeavesAGap(t *testing.T) {
	for _, rounds := range []uint64{20, 70} { // with 70, the ring has wrapped
		ring := new(Ring)
		for n := range rounds {
			ring.Add(round(n, 500))
		}
		for lost := range Pages {
			var disk [Pages][]byte
			for i := range disk {
				disk[i] = ring.Snapshot(i)
			}
			disk[lost] = new(Ring).Snapshot(lost) // as it is made anew
			damaged := load(disk)
			kept := damaged.Since(0)
			for i, r := range kept[1:] {
				if next := kept[i].Number + 1; r.Number+1-max(r.Missed, 1) != next || damaged.Since(next)[0].Number != r.Number {
					t.Errorf("without page %d, round %d is followed by %d, with %d missed", lost, kept[i].Number, r.Number, r.Missed)
				}
			}
		}
	}
}
