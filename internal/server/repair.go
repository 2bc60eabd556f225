package server

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/receipt"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
	"github.com/lanternwall/lanternwall/internal/whole/field"
	"github.com/lanternwall/lanternwall/internal/whole/repair"
	"github.com/lanternwall/lanternwall/internal/whole/share"
	"github.com/lanternwall/lanternwall/internal/wire"
)

const (
	// repairGrace is how long a missing submission is given to turn out merely
	// late. Repair moves three times the bytes of a forward.
	repairGrace = 200 * time.Millisecond
	// maxRepairs is how many batches are under repair at once.
	maxRepairs = 20
	// repairHedge is the least time that peers get before they count as slow.
	repairHedge = 500 * time.Millisecond
	// repairTimeout is how long an attempt goes on without getting anywhere.
	repairTimeout = 5 * time.Second
)

// repairBatch returns how many submissions are asked for in one request.
func repairBatch(fragments bool) int {
	if fragments {
		return 32
	}
	return receipt.MaxMembers
}

// lookup returns the holdings of those members whose fragments the server has, or
// whose seeds, and the other members.
func (r *round) lookup(members []receipt.Member, fragments bool) (held []*holding, missing []receipt.Member) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, m := range members {
		if h := r.held[m.Client]; h != nil && h.hash == m.Header && h.has(fragments) {
			held = append(held, h)
		} else {
			missing = append(missing, m)
		}
	}
	return held, missing
}

// obtain returns the holdings of admitted members, in order, having repaired
// those that the server lacks. See "Repair" in docs/protocol.md.
func (r *round) obtain(ctx context.Context, members []receipt.Member, fragments bool) ([]*holding, error) {
	for first := true; ; first = false {
		held, missing := r.lookup(members, fragments)
		if len(missing) == 0 {
			return held, nil
		}
		if ctx.Err() != nil || !first && !wait.For(ctx, tick) {
			return nil, ctx.Err()
		}
		r.repairAll(ctx, missing, fragments, func() bool { return true })
	}
}

// repairAll makes one attempt at each batch that is still worthwhile when its turn comes.
func (r *round) repairAll(ctx context.Context, missing []receipt.Member, fragments bool, worthwhile func() bool) {
	var batches sync.WaitGroup
	for batch := range slices.Chunk(missing, repairBatch(fragments)) {
		select {
		case r.s.repairs <- struct{}{}:
			batches.Go(func() {
				defer func() { <-r.s.repairs }()
				if worthwhile() {
					r.repair(ctx, batch, fragments)
				}
			})
		case <-ctx.Done():
		}
	}
	batches.Wait()
}

// repair makes one attempt at a batch. Three helpful peers are enough, so it
// asks three, and then another whenever one falls short or is slow.
//
// Slow means slower than the first to finish. When all three are slow, the cause
// is this server's own link, and asking more would make it worse.
func (r *round) repair(ctx context.Context, batch []receipt.Member, fragments bool) {
	if _, batch = r.lookup(batch, fragments); len(batch) == 0 {
		return
	}
	job := newRepairJob(r, batch, fragments)
	ctx, cancel := context.WithCancel(ctx)
	job.stuck = time.AfterFunc(repairTimeout, cancel)
	defer job.stuck.Reset(repairHedge) // not at once: a finished call leaves its connection warm
	untried := r.s.helpfulFirst()
	finished := make(chan int, len(untried))
	var asked []int
	askNext := func() {
		if len(untried) > 0 {
			from := untried[0]
			untried, asked = untried[1:], append(asked, from)
			go func() {
				err := job.ask(ctx, from)
				r.s.peers[from-1].helped(err == nil && job.gave(from) > 0) // a trickle is no help
				finished <- from
			}()
		}
	}
	for range 3 {
		askNext()
	}
	began := time.Now()
	var hedge <-chan time.Time
	for done, complete := 0, false; done < len(asked) && !complete; {
		select {
		case from := <-finished:
			if done++; done == 1 {
				hedge = time.Tick(max(time.Since(began), repairHedge))
			}
			if done == share.Servers-1-federation.Faulty {
				// The last two may be liars, who could keep the attempt alive with a trickle.
				time.AfterFunc(max(time.Since(began), repairTimeout), cancel)
			}
			if job.gave(from) < len(batch) || done == len(asked) {
				askNext()
			}
		case <-hedge:
			askNext()
		case <-job.complete:
			complete = true
		}
	}
	// These seeds are on other honest disks, so failing to save them loses nothing.
	held, _ := r.lookup(batch, fragments)
	if held = slices.DeleteFunc(held, func(h *holding) bool { return h.Seeds == nil }); len(held) > 0 {
		r.s.disk.note(r.saveHeld(held))
	}
}

// helpfulFirst returns the peers in random order, those that have lately failed
// to help with a repair last.
func (s *server) helpfulFirst() []int {
	peers := s.links.Others()
	rand.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
	var failures [share.Servers + 1]int32
	for _, n := range peers {
		failures[n] = s.peers[n-1].failures.Load()
	}
	slices.SortStableFunc(peers, func(a, b int) int { return cmp.Compare(failures[a], failures[b]) })
	return peers
}

// A repairJob gathers the pieces of a batch from several peers at once.
type repairJob struct {
	r         *round
	fragments bool
	complete  chan struct{}
	stuck     *time.Timer // ends the attempt, unless submissions keep becoming whole

	mu     sync.Mutex
	pieces map[uint32]*pieces // by client; removed when whole
	given  [share.Servers]int // how many submissions each peer has helped with
}

// pieces are the checked parts of one submission so far.
type pieces struct {
	hash [32]byte
	repair.Pieces
}

func newRepairJob(r *round, batch []receipt.Member, fragments bool) *repairJob {
	job := &repairJob{r: r, fragments: fragments, complete: make(chan struct{}), pieces: map[uint32]*pieces{}}
	for _, m := range batch {
		job.pieces[m.Client] = &pieces{hash: m.Header}
	}
	return job
}

func (j *repairJob) gave(from int) int {
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.given[from-1]
}

// ask fetches from one peer its parts of what is not yet whole.
func (j *repairJob) ask(ctx context.Context, from int) error {
	request := &wire.WantHeld{Round: j.r.number, Fragments: j.fragments}
	asked := map[[32]byte]bool{}
	j.mu.Lock()
	for client, p := range j.pieces {
		request.Clients = append(request.Clients, client)
		asked[p.hash] = true
	}
	j.mu.Unlock()
	if len(asked) == 0 {
		return nil
	}
	slices.Sort(request.Clients) // so that the pieces of one submission come together
	r := j.r
	return call(ctx, r.s, from, request, wire.Small+field.WordSize*r.scheme.FragmentLen(), func(m *wire.Held) error {
		piece := repair.Piece{From: from, To: r.s.self, Seeds: m.Seeds, Fragment: m.Fragment}
		header, err := submission.ParseHeader(m.Header)
		if err != nil || !asked[header.Hash()] || piece.Check(r.scheme, header) != nil {
			return r.s.caught(from, lieRepair, r.number)
		}
		delete(asked, header.Hash())
		j.add(header, piece)
		return nil
	})
}

// add takes in a checked piece, and keeps the submission if it is now whole.
func (j *repairJob) add(header *submission.Header, piece repair.Piece) {
	j.mu.Lock()
	defer j.mu.Unlock()
	if len(piece.Fragment) > 0 || !j.fragments {
		j.given[piece.From-1]++
	}
	p := j.pieces[header.Client]
	if p == nil {
		return
	}
	p.Add(piece)
	if p.Seeds() == nil || j.fragments && !p.HasFragment() {
		return
	}
	h := holding{Held: submission.Held{Header: header, Seeds: p.Seeds()}, hash: p.hash, rebuilt: true}
	if j.fragments {
		h.fragment = p.Fragment(piece.To)
	}
	j.r.mu.Lock()
	if j.r.keep(h); j.fragments {
		j.r.intake.repaired = time.Now()
	}
	j.r.mu.Unlock()
	j.r.s.metrics.repaired.Inc()
	j.stuck.Reset(repairTimeout)
	if delete(j.pieces, header.Client); len(j.pieces) == 0 {
		close(j.complete)
	}
}

// serveRepair gives a peer this server's parts of admitted submissions: the
// fragment, which is no secret, and only those seeds that the client dealt to
// that peer too.
func (r *round) serveRepair(to int, m *wire.WantHeld, conn wire.Conn) error {
	self := r.s.self
	for _, client := range m.Clients {
		h := r.lend(client, m.Fragments && r.s.peers[to-1].lending.Allow())
		if h == nil {
			continue
		}
		reply := &wire.Held{Header: h.Header.Bytes(), Seeds: repair.SeedsFor(h.Seeds, self, to)}
		if h.fragment != nil && (!h.rebuilt || h.Header.CheckFragment(self, h.fragment) == nil) {
			reply.Fragment = h.fragment
		}
		if err := r.sendFragment(to, conn, reply, reply.Fragment); err != nil {
			return err
		}
	}
	return nil
}

// lend returns a copy of the holding that the log admitted for a client, or nil.
func (r *round) lend(client uint32, fragment bool) *holding {
	r.mu.Lock()
	defer r.mu.Unlock()
	p, h := r.admitted[client], r.held[client]
	if p.bucket == nil || h == nil || h.hash != p.member().Header || h.Seeds == nil {
		return nil
	}
	lent := &holding{Held: h.Held, rebuilt: h.rebuilt}
	if fragment {
		lent.fragment = slices.Clone(h.fragment)
	}
	return lent
}
