package drill_test

import (
	"slices"
	"testing"

	"github.com/lanternwall/lanternwall/drill/history"
)

// These are the demands on whole tables.

func overfull(t *testing.T, d outcome) {
	r, x := d.report, d.history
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
	if r.Aborted[history.Overfull] > 1 {
		t.Errorf("the burst of 4,000 cost %d rounds", r.Aborted[history.Overfull])
	}
	uploadAtCapacity(t, d)
}

func uploadAtCapacity(t *testing.T, d outcome) {
	r := d.report
	if r.AtCapacity == nil || r.AtCapacity.ClientUp > 300_000 || r.Rounds[0].UploadBytes > 300_000 {
		t.Errorf("a client uploads more than 300 KB: %+v, %+v", r.AtCapacity, r.Rounds[0])
	}
}

func quiet(t *testing.T, d outcome) {
	r := d.report
	if upload := r.Rounds[19].UploadBytes; upload > 50_000 {
		t.Errorf("in the twentieth round a client uploads %v bytes", upload)
	}
	if r.Aborted[history.Overfull] > 3 {
		t.Errorf("the burst cost %d rounds", r.Aborted[history.Overfull])
	}
}

// jam makes sure that the drill reached what it is for. Honest cells are drawn by the real client,
// so no seed decides this. The colluders cover 60 of a lane's 89 cells for the first 50 posts, and
// 60 of 118 for the rest. A post is caught if all five of its cells are covered. All 300 escape
// less than once in 10⁷ runs.
func jam(t *testing.T, d outcome) {
	x := d.history
	for _, post := range x.Posts {
		for _, retry := range post.Retried {
			saved := slices.ContainsFunc(post.Saved, func(s history.Event) bool { return s.Round == retry.Round })
			if round, _ := x.Round(retry.Round); saved && round.Status == history.Published {
				return
			}
		}
	}
	t.Error("the jam caught no honest post")
}
