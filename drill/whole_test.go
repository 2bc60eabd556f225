package drill_test

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/lanternwall/lanternwall/drill/history"
	"github.com/lanternwall/lanternwall/internal/sys/knownbug"
	"github.com/lanternwall/lanternwall/internal/sys/must"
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

func uploadAtCapacity(t *testing.T, d outcome) {
	const limit = 300_000
	r := d.report
	if r.AtCapacity == nil || r.AtCapacity.ClientUp > limit*(1+repeatsAfterLateReceipts(d)) || r.Rounds[0].UploadBytes > limit {
		t.Errorf("a client uploads more than 300 KB: %+v, %+v", r.AtCapacity, r.Rounds[0])
	} else if r.AtCapacity.ClientUp > limit {
		t.Run("with repeats", func(t *testing.T) {
			knownbug.MarkShown(t, "short-of-cpu")
			t.Errorf("a client uploads %.0f bytes a round", r.AtCapacity.ClientUp)
		})
	}
}

// repeatsAfterLateReceipts returns how many further uploads, for each first one, late receipts can explain.
// A client cannot tell a slow server from a censor, and tries up to two others.
func repeatsAfterLateReceipts(d outcome) float64 {
	const shortestTurn = 2000 // milliseconds
	var senders, repeats int
	for _, round := range d.report.Rounds {
		u, _ := history.SumUploads(d.measurements, round.Round)
		sent, late := d.workload.Clients-u.Silent, len(u.Missed)
		for wait, clients := range u.Waits {
			if wait >= shortestTurn {
				late += clients
			}
		}
		senders, repeats = senders+sent, repeats+min(max(u.Complete-sent, 0), 2*late)
	}
	return float64(repeats) / float64(senders)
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
	if log := must.Get(os.ReadFile(filepath.Join(d.out, "parts", "server1.log"))); !bytes.Contains(log, []byte(" took.sheet=")) {
		t.Error("no round needed a rescue")
	}
}
