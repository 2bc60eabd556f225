package scenario

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwall/lanternwall/client"
	"github.com/lanternwall/lanternwall/drill/workload"
	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
	"github.com/lanternwall/lanternwall/record"
)

// Three servers are rebuilt in one round, which would leave only four of its sealing keys. Then all seven
// restart across the deadline. A visitor comes between any two faults.
func TestALongRoundOutlastsItsServers(t *testing.T) {
	slowtest.Mark(t)
	if testing.Short() {
		t.Skip("too slow for the race detector")
	}
	t.Parallel()
	load := &workload.Workload{
		Seed: 1, Clients: 4, MinCrowd: 3, Tables: federation.Factored, Capacity: crowd, PeriodS: 130, Posts: []int{0}, RTTMillis: 150,
	}
	dir := t.ArtifactDir()
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, load, dir)
		for i, m := range w.members {
			m.post(workload.Post{Number: i + 1, Text: fmt.Sprint("from visitor ", i)})
		}
		terms, _ := w.timeline.Terms(w.ctx, 2)
		until := func(second time.Duration) {
			time.Sleep(time.Until(terms.Deadline.Add(second*time.Second - load.Period())))
		}
		until(7)
		for _, m := range w.members {
			m.stop()
		}
		for i, m := range w.members {
			if until(22); i > 0 {
				until(time.Duration(35*i - 10))
				restart := wipe(i).begin(w)
				time.Sleep(time.Second)
				restart()
				time.Sleep(15 * time.Second)
			}
			m.visit(5 * time.Second)
		}
		until(124)
		restart := kill(all...).begin(w)
		until(132)
		restart()
		r := must.Get(w.Reader().Wait(w.ctx, 2))
		if took := time.Since(terms.Deadline); r.Outcome != record.Published || len(r.Posts) != load.Clients || took > time.Minute {
			t.Errorf("the round was %v after %v, with %d posts", r.Outcome, took, len(r.Posts))
		}
		t.Logf("the round was out %v after its deadline", time.Since(terms.Deadline))
		until(130 + 21) // before that, a client may be waiting for its upload time
		for _, m := range w.members {
			if m.visit(5 * time.Second); m.awaitsNews() {
				t.Errorf("visitor %d has not heard of its post", m.index)
			}
		}
	})
}

// visit runs the client until it has its receipts, which must be within the limit.
func (m *member) visit(limit time.Duration) {
	m.t.Helper()
	began := time.Now()
	m.start()
	defer m.stop()
	for m.client.Status().Visit != client.Entered {
		if time.Sleep(50 * time.Millisecond); time.Since(began) >= limit {
			m.t.Fatalf("visitor %d has no receipts after %v: %+v", m.index, limit, m.client.Status())
		}
	}
	m.t.Logf("visitor %d took %v, sent %d bytes and received %d", m.index, time.Since(began), m.client.Status().Sent, m.client.Status().Received)
}
