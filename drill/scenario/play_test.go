package scenario

import (
	"cmp"
	"context"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwall/lanternwall/drill"
	"github.com/lanternwall/lanternwall/drill/check"
	"github.com/lanternwall/lanternwall/drill/history"
	"github.com/lanternwall/lanternwall/drill/run"
	"github.com/lanternwall/lanternwall/drill/workload"
	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ops/localnet"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
)

const (
	period = 30 * time.Second
	crowd  = 20 // clients, of which half post in each period
)

func TestMain(m *testing.M) {
	// Each server would tune the collector of the one process that they all share.
	os.Setenv("GOGC", "400")
	debug.SetGCPercent(400)
	m.Run()
}

// A scenario is what the servers and the crowd go through.
type scenario struct {
	clients int   // if not the usual crowd
	periods int   // each but the last has new posts; the run goes on until all are out
	posts   []int // if set, takes the place of periods: how many are written in each
	faults  []fault
	// outcomes, if set, says how the rounds from period 1 on must end, as in "published stalled".
	// The checker allows an abort in an outage, but demands none.
	outcomes string
}

// play plays a scenario with factored tables.
func (s scenario) play(t *testing.T) { s.playWith(t, federation.Factored) }

// playBoth plays it with each kind of table.
func (s scenario) playBoth(t *testing.T) {
	t.Parallel()
	for _, tables := range []federation.Tables{federation.Factored, federation.Whole} {
		t.Run(string(tables), func(t *testing.T) { s.playWith(t, tables) })
	}
}

func (s scenario) playWith(t *testing.T, tables federation.Tables) {
	slowtest.Mark(t)
	if testing.Short() {
		t.Skip("too slow for the race detector, which also needs a virtual clock to have one thread")
	}
	t.Parallel()
	if s.posts == nil {
		s.posts = append(slices.Repeat([]int{crowd / 2}, s.periods-1), 0)
	}
	w := &workload.Workload{
		Seed: 1, Clients: cmp.Or(s.clients, crowd), MinCrowd: 3, Tables: tables, Capacity: crowd, QuietCapacity: crowd, PeriodS: period.Seconds(),
		Posts: s.posts, Arrival: "spread", Texts: "mixed", RTTMillis: 100, Drain: 6,
	}
	for _, f := range s.faults {
		if len(f.servers) > 0 {
			w.Faults = append(w.Faults, f.planned())
		}
	}
	dir := t.ArtifactDir()
	synctest.Test(t, func(t *testing.T) { newWorld(t, w, dir).play(s.faults) })

	events, measurements, err := history.Gather(dir)
	if err != nil {
		t.Fatal(err)
	}
	for _, violation := range check.History(w, events, measurements) {
		t.Error(violation)
	}
	index := history.NewIndex(events)
	if index.Start == nil || index.End == nil {
		return
	}
	var outcomes []string
	for _, r := range index.RunRounds() {
		outcomes = append(outcomes, cmp.Or(r.Why, r.Status))
		t.Logf("round %d of period %.1f: %s, %d clients, %d posts, %.1f s after its deadline", r.Round,
			(r.Deadline-index.Start.T)/w.PeriodS, cmp.Or(r.Why, r.Status), r.Participants, len(r.Posts), r.T-r.Deadline)
	}
	// The checker lets a quorum that needs a liar leave clients out. A scenario does not.
	for _, m := range measurements {
		if u := m.Uploads; u != nil {
			if r, _ := index.Round(u.Round); r.Status == history.Published && r.Participants < w.Clients-u.Dropped {
				t.Errorf("round %d was published with %d clients, and %d kept trying", r.Round, r.Participants, w.Clients-u.Dropped)
			}
		}
	}
	if got := strings.Join(outcomes, " "); !strings.HasPrefix(got, s.outcomes) {
		t.Errorf("the rounds ended as %q, and had to begin with %q", got, s.outcomes)
	}
}

// A world is a scenario under way.
type world struct {
	*run.Run
	t          *testing.T
	ctx        context.Context
	net        *localnet.Net
	network    *network
	timeline   *run.Timeline
	recorder   *history.Recorder
	log        io.Writer
	machines   [1 + federation.Size]*machine // by number
	members    []*member
	background sync.WaitGroup
}

// newWorld starts the servers and the clients, which write their history and logs to out.
func newWorld(t *testing.T, load *workload.Workload, out string) *world {
	addresses := localnet.Addresses{Hosts: [federation.Size]string(slices.Repeat([]string{"127.0.0.1"}, federation.Size))}
	net := must.Get(localnet.Create(t.TempDir(), localnet.Plan{
		Rules:     federation.Federation{Period: load.Period(), Tables: load.Tables, Capacity: load.Capacity, QuietCapacity: load.QuietCapacity, MinCrowd: load.MinCrowd},
		Addresses: addresses,
	}))
	log := must.Get(os.Create(filepath.Join(out, "servers.log")))
	w := &world{
		t: t, ctx: t.Context(), net: net, network: newNetwork(addresses, load.RTT()/2),
		recorder: must.Get(history.NewRecorder(out, "scenario")), log: log,
	}
	transport := &http.Transport{DialContext: w.network.dialer(readers), DisableCompression: true}
	w.Run = &run.Run{ // no crowd need be ready, so period 1 is that of the first round with clients
		Setup: run.Setup{Addresses: addresses}, Dir: net.Dir, Workload: load, Plan: load.Plan(),
		Federation: net.Federation, Transport: transport,
	}
	t.Cleanup(func() { // the context has ended
		w.network.add(trouble{affects: func(link) bool { return true }, broken: true})
		transport.CloseIdleConnections()
		w.background.Wait()
		time.Sleep(time.Hour) // lets whatever still sleeps end
		log.Close()
		if err := w.recorder.Close(); err != nil {
			t.Error(err)
		}
	})
	w.timeline = w.Timeline(w.ctx)
	for n := 1; n <= federation.Size; n++ {
		w.machines[n] = &machine{world: w, number: n}
		w.machines[n].start()
	}
	for i := range load.Clients {
		w.members = append(w.members, &member{world: w, index: i})
		w.members[i].join()
	}
	return w
}

// A step is done so long after the start of period 1.
type step struct {
	at time.Duration
	do func()
}

func (w *world) play(faults []fault) {
	watched := make(chan error, 1)
	go func() { watched <- drill.Watch(w.ctx, w.Run, w.recorder, io.Discard) }()
	start, first, err := w.timeline.AwaitStart(w.ctx)
	if err != nil {
		w.t.Fatal(err)
	}
	var steps []step
	for _, post := range w.Plan.Posts {
		steps = append(steps, step{post.At, func() { w.members[post.Client].post(post) }})
	}
	for _, f := range faults {
		steps = append(steps, f.steps(w)...)
	}
	slices.SortStableFunc(steps, func(a, b step) int { return cmp.Compare(a.at, b.at) })
	for _, s := range steps {
		wait.SleepUntil(w.ctx, start.Add(s.at))
		s.do()
	}
	if err := <-watched; err != nil {
		w.t.Fatal(err)
	}
	// As in a drill, senders get time to hear of the last round.
	for limit := time.Now().Add(w.GracePeriod()); slices.ContainsFunc(w.members, (*member).awaitsNews) && time.Now().Before(limit); {
		time.Sleep(time.Second)
	}
	last, _ := w.timeline.Last()
	for round := first; round <= last; round++ {
		w.recordUploads(round, start, faults)
	}
}

// recordUploads tells the checker how many clients the scenario itself kept from a round, and
// which of the others sent a post and got no receipts.
func (w *world) recordUploads(round uint64, start time.Time, faults []fault) {
	terms, _ := w.timeline.Terms(w.ctx, round)
	closes := terms.Deadline.Sub(start)
	uploads := &history.Uploads{Round: round}
	for i, m := range w.members {
		m.mu.Lock()
		sent, saved := m.sent[round], m.saved[round]
		m.mu.Unlock()
		if slices.ContainsFunc(faults, func(f fault) bool { return slices.Contains(f.away, i) && f.on < closes && closes-period < f.off }) {
			uploads.Dropped++
		} else if sent && !saved {
			uploads.Missed = append(uploads.Missed, i)
		}
	}
	w.recorder.Measure(history.Measurement{Uploads: uploads})
}
