package server

import (
	"context"
	"path/filepath"
	"strconv"
	"sync"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/sys/spool"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
	"github.com/lanternwall/lanternwall/internal/whole/field"
	"github.com/lanternwall/lanternwall/internal/whole/table"
	"github.com/lanternwall/lanternwall/internal/whole/tally"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
)

// A round is a server's work on one round, from when its terms are known until
// it is published.
type round struct {
	s      *server
	number uint64
	terms  record.Terms
	scheme submission.Scheme
	dir    string

	ctx       context.Context // ends when the round is published, or the server stops
	stop      context.CancelFunc
	undecided context.Context // ends at the verdict too
	decide    context.CancelFunc
	tasks     sync.WaitGroup
	loaded    chan struct{} // closed once the round's files have been read
	stopped   chan struct{} // closed once all its tasks have ended

	heldFile, sumsFile *spool.Spool
	timing             timing

	changed wait.Bell // rings when view, buckets, feed or what peers said has changed

	mu   sync.Mutex // guards all below, and the buckets' mutable fields
	view ledger.Round

	held         map[uint32]*holding // by client
	unannounced  []*holding
	intake       intake
	borrowFailed time.Time
	admitted     map[uint32]place // by client
	buckets      []*bucket
	savedSums    map[int]field.Vector // from before a restart, by bucket
	uploads      map[uint32]int       // by client
	waiting      map[uint32]wire.Conn // by client: where to send its receipt

	feed  []wire.Message // all that this server has said about the round
	heard [federation.Size]heard
	steps [tally.Steps]step
	sum   *tally.Sum // the opened ciphertext sum and tags
}

func (s *server) startRound(ctx context.Context, view ledger.Round) *round {
	r := &round{
		s:        s,
		number:   view.Number,
		terms:    view.Terms,
		scheme:   submission.Scheme{Federation: s.id, Round: view.Number, Shape: table.ShapeFor(max(view.Terms.Capacity, 1))},
		dir:      filepath.Join(s.roundsDir(), strconv.FormatUint(view.Number, 10)),
		loaded:   make(chan struct{}),
		stopped:  make(chan struct{}),
		view:     view,
		held:     map[uint32]*holding{},
		admitted: map[uint32]place{},
		uploads:  map[uint32]int{},
		waiting:  map[uint32]wire.Conn{},
	}
	r.ctx, r.stop = context.WithCancel(ctx)
	r.undecided, r.decide = context.WithCancel(r.ctx)
	s.mu.Lock()
	s.rounds[r.number] = r
	s.mu.Unlock()
	s.news.Ring()
	go r.run()
	return r
}

func (r *round) run() {
	defer close(r.stopped)
	defer r.release()
	defer r.tasks.Wait()
	if r.s.persist(r.ctx, r.load) != nil {
		return
	}
	close(r.loaded)
	r.tasks.Go(r.announce)
	r.tasks.Go(r.admit)
	r.tasks.Go(r.voteToClose)
	r.tasks.Go(r.voteToGiveUp)
	for _, n := range r.s.links.Others() {
		go r.listen(n) // writes none of the round's files, so erasing them need not wait for it
	}
	r.finish()
	<-r.ctx.Done()
}

// load reads what an earlier run saved of the round.
func (r *round) load() error {
	if err := r.loadHeld(); err != nil {
		return err
	}
	return r.loadSums()
}

// update takes in the ledger's newest view of the round.
func (r *round) update(view ledger.Round) {
	r.mu.Lock()
	old := r.view
	if r.view = view; r.closed() && r.intake.closed.IsZero() {
		r.intake.closed = time.Now()
	}
	r.mu.Unlock()
	if view.Verdict != nil {
		r.decide()
	}
	if len(view.Buckets) != len(old.Buckets) || !view.Closed.Equal(old.Closed) || (view.Verdict == nil) != (old.Verdict == nil) {
		r.changed.Ring()
	}
}

// await waits until done, which is called with r.mu held, is true.
func (r *round) await(ctx context.Context, done func() bool) error {
	return r.changed.Await(ctx, func() bool {
		r.mu.Lock()
		defer r.mu.Unlock()
		return done()
	})
}

// change calls f with r.mu held, and then wakes whoever awaits the round.
func (r *round) change(f func()) {
	r.mu.Lock()
	f()
	r.mu.Unlock()
	r.changed.Ring()
}

// closed reports whether the round admits no more. The caller holds r.mu.
func (r *round) closed() bool { return !r.view.Closed.IsZero() }
