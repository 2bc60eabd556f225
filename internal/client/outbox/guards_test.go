package outbox

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/lanternwall/lanternwall/record"
)

func settle(box *Outbox, round uint64, crowd int) {
	r := &record.Record{Number: round, Verdict: record.Verdict{Outcome: record.Published, Participants: crowd}}
	box.Settle(r, byDigests(r))
}

func TestEachLevelIsExact(t *testing.T) {
	for level, least := range map[Level]int{Hundred: 100, Thousand: 1000, TenThousand: 10000, AnyCrowd: 0} {
		for _, crowd := range []int{max(least-1, 0), least, 1 << 16} {
			var box Outbox
			box.Add(1, "x", Guards{Crowd: level}, written)
			restarted, _ := Parse(box.Snapshot())
			settle(restarted, 3, crowd)
			if sent := restarted.Take(anyRound(5, 0)).ID != 0; sent != (crowd >= least) {
				t.Errorf("waiting for %d in a crowd of %d: sent %v", least, crowd, sent)
			}
		}
	}
	if _, err := LevelOf(101); err == nil || new(Outbox).Add(1, "x", Guards{Crowd: AnyCrowd + 1}, written) == nil {
		t.Error("a level of one's own was taken")
	}
}

// The entry decides whether a client has record 4 when it takes part in round 5.
func TestTrapOnlyTheRecordWithTheTermsForecastsTheCrowd(t *testing.T) {
	for _, c := range []struct{ withTerms, newer int }{{500, 5}, {5, 500}} {
		for _, hasNewer := range []bool{true, false} {
			var box Outbox
			box.Add(1, "x", Guards{}, written)
			settle(&box, 3, c.withTerms)
			if hasNewer {
				settle(&box, 4, c.newer)
			}
			if sent := box.Take(anyRound(5, 0)).ID != 0; sent != (c.withTerms >= 100) {
				t.Errorf("%+v, with the newer record %v: sent %v", c, hasNewer, sent)
			}
		}
	}
	var box Outbox
	box.Add(1, "x", Guards{}, written)
	settle(&box, 1, 500)
	if box.Take(anyRound(5, 0)).ID != 0 {
		t.Error("an older record was believed")
	}
}

// Whoever cuts a client off, for fewer than 20 rounds at a time, must not be able to move the round in which its wait ends.
func TestTrapTheNewcomersWaitIsCountedFromTheStart(t *testing.T) {
	for random := range uint64(MaxWait - MinWait + 1) {
		for _, cutOff := range []bool{false, true} {
			var box Outbox
			box.Start(random)
			box.Add(1, "x", Guards{Crowd: AnyCrowd}, written)
			const first = 1000
			want := first + MinWait + random
			for round := uint64(first); round <= want; round++ {
				if cutOff && (round-first)%MaxMissed != 0 && round < want-1 {
					continue
				}
				if sent := takePart(&box, anyRound(round, 0)).ID != 0; sent != (round == want) || box.Wait() != max(int(want-round)-1, 0) {
					t.Fatalf("a wait until %d: in round %d sent %v, with %d rounds left", want, round, sent, box.Wait())
				}
			}
		}
	}
}

func TestAHeldPostHoldsUpNoOther(t *testing.T) {
	var box Outbox
	box.Start(0)
	box.Add(1, "crowd", Guards{NoWait: true}, written)
	box.Add(2, "newcomer", Guards{Crowd: AnyCrowd}, written)
	box.Add(3, "free", unguarded, written)
	if id := box.Take(anyRound(5, 0)).ID; id != 3 {
		t.Errorf("post %d went", id)
	}
}

// A client uploads at a time of its own, which its entry sees and can delay.
func TestTrapCancellingEndsAtTheCutOffAndNotAtTheUpload(t *testing.T) {
	for after, sent := range map[time.Duration]bool{-time.Millisecond: false, 0: true, 5 * time.Second: true, time.Hour: false} {
		var box Outbox
		box.Add(1, "x", unguarded, written)
		box.Cancel(1, later.Add(after))       // an hour after Take means that the clock has been set back
		box.Cancel(1, later.Add(time.Second)) // a second try changes nothing
		restarted, _ := Parse(box.Snapshot())
		late := anyRound(5, 0)
		late.Now = later.Add(9 * time.Second)
		if taken, swept := restarted.Take(late), restarted.Sweep(); (taken.ID == 1) != sent || (swept[0] == 1) == sent {
			t.Errorf("cancelled %v after the cut-off: took %d and swept %d", after, taken.ID, swept[0])
		}
	}
}

func TestAPostCancelledTooLateIsNotSentAgain(t *testing.T) {
	var box Outbox
	box.Add(1, "x", unguarded, written)
	box.Take(anyRound(5, 0))
	if late, none := box.Cancel(1, later), box.Cancel(2, later); late != ErrTooLate || none != ErrNoSuchPost || box.Sweep()[0] != 0 {
		t.Errorf("%v; %v; or it was swept from its round", late, none)
	}
	settle(&box, 5, 0)
	// Record 5 was so late that the cut-off of round 7 had already passed.
	if box.Take(anyRound(7, 0)).ID != 0 || box.Sweep()[0] != 1 {
		t.Error("it went again")
	}
}

// What is left is byte for byte an outbox that never had the cancelled posts, or a wait, or a forecast.
func TestSweepingLeavesNoTrace(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var box, never Outbox
		var want []uint64
		box.Start(rapid.Uint64().Draw(t, "wait"))
		settle(&box, 3, 500)
		for i := range rapid.SampledFrom([]int{1, 7, Slots - 1, Slots}).Draw(t, "posts") {
			id, g := uint64(i+1), Guards{Level(i % 4), i%3 == 0}
			box.Add(id, fmt.Sprint("post ", i), g, written)
			if rapid.Bool().Draw(t, "cancelled") {
				box.Cancel(id, written)
				want = append(want, id)
			} else {
				never.Add(id, fmt.Sprint("post ", i), g, written)
				never.slots[never.length()-1].salt = box.slots[i].salt
			}
		}
		swept := box.Sweep()
		if got := slices.DeleteFunc(swept[:], func(id uint64) bool { return id == 0 }); !slices.Equal(got, want) || !bytes.Equal(box.Snapshot(), never.Snapshot()) {
			t.Fatalf("swept %v, want %v; left %v", got, want, box.Posts())
		}
	})
}
