package outbox

import "testing"

// takePart takes a round, and gets its receipts.
func takePart(box *Outbox, next NextRound) Post {
	defer box.Attend(next.Round, next.Now)
	return box.Take(next)
}

func TestTwentyMissedRoundsDrawAFreshWait(t *testing.T) {
	var box Outbox
	box.Start(7 << 32)
	round := uint64(1000)
	for ; round < 1000+MinWait; round++ {
		takePart(&box, anyRound(round, 0))
	}
	for _, c := range []struct {
		missed uint64
		want   int
	}{{19, 0}, {20, MinWait + 7}, {500, MinWait + 33}} {
		round += c.missed
		foretold, next := box.WaitAt(round), anyRound(round, 0)
		next.WaitRandom = 33
		takePart(&box, next)
		if round++; foretold != c.want || box.Wait() != max(c.want-1, 0) {
			t.Errorf("%+v: a wait of %d was foretold, and %d is left after a round", c, foretold, box.Wait())
		}
	}
}

func TestTrapTheStoredWaitIsTheSameWithAndWithoutPosts(t *testing.T) {
	var idle Outbox
	idle.Start(5)
	source := idle
	source.Add(1, "waits", Guards{Crowd: AnyCrowd}, written)
	source.Add(2, "does not", unguarded, written)
	for round := uint64(1000); round < 1030; round++ {
		takePart(&idle, anyRound(round, 0))
		takePart(&source, anyRound(round, 0))
		if want := uint8(max(1015-int(round), 1)); idle.StoredWait()[0] != want || source.StoredWait() != idle.StoredWait() {
			t.Fatalf("round %d: %d without posts, and %d with them", round, idle.StoredWait(), source.StoredWait())
		}
	}
}
