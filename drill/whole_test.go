package drill_test

import (
	"slices"
	"testing"

	"github.com/lanternwall/lanternwall/drill/history"
)

// These are the demands on whole tables.

func overfull(t *testing.T, d outcome) {
	x := d.history
	// Posts are numbered in order of time: the burst follows the first 900.
	rounds := map[uint64]int{}
	for post := 901; post <= 2300; post++ {
		for _, published := range x.Posts[post].Published {
			rounds[published.Round]++
		}
	}
	for number, posts := range rounds {
		if round, _ := x.Round(number); posts != 1400 || round.Capacity != 1000 {
			t.Errorf("round %d, of capacity %d, has %d of the burst of 1,400", number, round.Capacity, posts)
		}
	}
	bursts(t, d)
	everyPostInItsRound(t, d)
	uploadAtCapacity(t, d)
}

// everyPostInItsRound demands that each saved post came out in the round that saved it.
func everyPostInItsRound(t *testing.T, d outcome) {
	for number, post := range d.history.Posts {
		for _, saved := range post.Saved {
			if !slices.ContainsFunc(post.Published, func(p history.Event) bool { return p.Round == saved.Round }) {
				t.Errorf("post %d was saved in round %d, and is not in it", number, saved.Round)
				return
			}
		}
	}
}

// uploadAtCapacity demands at most 300 KB a client and round. Only a client whose receipts take longer than a
// server's turn may send more: it cannot tell a slow server from a censor, and must try up to two others.
func uploadAtCapacity(t *testing.T, d outcome) {
	const shortestTurn = 2000 // milliseconds
	r := d.report
	var senders, repeats, late int
	for _, round := range r.Rounds {
		u, _ := history.SumUploads(d.measurements, round.Round)
		sent := d.workload.Clients - u.Silent
		senders, repeats, late = senders+sent, repeats+max(u.Complete-sent, 0), late+len(u.Missed)
		for wait, clients := range u.Waits {
			if wait >= shortestTurn {
				late += clients
			}
		}
	}
	t.Logf("%d uploads and %d repeats; %d had late receipts", senders, repeats, late)
	limit := 300_000 * (1 + float64(min(repeats, 2*late))/float64(senders))
	if r.AtCapacity == nil || r.AtCapacity.ClientUp > limit || r.Rounds[0].UploadBytes > 300_000 {
		t.Errorf("a client uploads more than 300 KB: %+v, %+v", r.AtCapacity, r.Rounds[0])
	}
}

func quiet(t *testing.T, d outcome) {
	r := d.report
	if upload := r.Rounds[19].UploadBytes; upload > 50_000 {
		t.Errorf("in the twentieth round a client uploads %v bytes", upload)
	}
	noAbort(t, d)
}

// jam has colluders cover 60 of a lane's 89 cells. The table alone would lose each post whose five cells are
// covered, and all 300 escape that less than once in 10⁷ runs.
func jam(t *testing.T, d outcome) {
	noJam(t, d)
	everyPostInItsRound(t, d)
}
