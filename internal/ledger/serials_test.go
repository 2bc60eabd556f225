package ledger

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/sys/must"
)

// The quota goes up and down at random, beside a plain list of what each lowering cancelled.
func TestCancellingIsFinal(t *testing.T) {
	const serials = 40
	for seed := range uint64(20) {
		r := rand.New(rand.NewPCG(seed, 1))
		w := newTestLedger(t, federationtest.Options{})
		w.newsrooms[0].Quota = 3
		w.submit(enrol(w.fed.Invite(2).Enrol(secretKey(1))), 1)
		var cancelled [serials + 1]bool
		for version := range uint64(12) {
			n := w.newsrooms[0]
			quota := min(max(n.Quota+r.IntN(13)-4, 0), serials)
			for serial := quota + 1; serial <= n.Quota; serial++ {
				cancelled[serial] = true
			}
			w.submit(NewsroomVote{n.Key, n.Name, quota, false, version + 1, epoch.Add(time.Hour)}, five...)
			w.Ledger = must.Get(Restore(w.fed.Federation, w.Snapshot()))
			e := w.fed.Invite(1).Enrol(secretKey(2))
			for e.Serial = 1; e.Serial <= serials; e.Serial++ {
				var want error
				switch {
				case e.Serial == 2:
					want = ErrUsed
				case cancelled[e.Serial]:
					want = ErrCancelled
				case int(e.Serial) > quota:
					want = errOverQuota
				}
				if err := w.CanEnrol(e); err != want {
					t.Fatalf("seed %d, quota %d, serial %d: %v, want %v", seed, quota, e.Serial, err, want)
				}
			}
			if c, _ := w.Client(1); c.Standing != federation.Enrolled {
				t.Fatalf("seed %d: a quota of %d removed a client", seed, quota)
			}
		}
	}
}
