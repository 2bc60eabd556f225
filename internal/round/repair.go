package round

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/roots"
	"github.com/lanternwall/lanternwall/internal/round/task"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// This file gets missing roots from peers, and gives them theirs (docs/protocol/round.md, "Roots").

const (
	// repairSlots is how many requests for roots may be under way. Standing dealings get only standingSlots,
	// and queue behind every bucket that waits.
	repairSlots   = 12
	standingSlots = 8
	// gracePerDealing lets a long reply come on a connection that is new, and so is slow at first.
	gracePerDealing = time.Millisecond
	// serveRate is how many dealings a peer is sent in a second: 11 MB. It can save up for as many as the server keeps.
	serveRate = 20_000
)

// A repairPeer is what a server knows of one peer's part in repairs.
type repairPeer struct {
	took    time.Duration // its last request, or that whole attempt if it fell short. The quickest are asked first
	budget  *rate.Limiter
	serving task.Semaphore // so that it can keep only one core busy
}

// rootsWanted are some dealings that a task waits for.
type rootsWanted struct {
	round    uint64
	dealings [][32]byte
	attempt  *repairAttempt // once one has taken them
	taken    context.CancelFunc
}

// A repairAttempt is one request, to as many peers as it takes.
type repairAttempt struct {
	*Host
	request    *wire.WantRoots
	collecting sync.Mutex // replies are checked without the rounds' lock
	collector  *roots.Collector
	repaired   []*roots.Dealt
	spoken     int // peers that have given what they have, or have lied
	lied       [federation.Size]bool
	fellShort  [federation.Size]bool

	over, settled bool
	ended         task.Signal
}

// repairRoots returns once the server has a bucket's missing roots on disk, or ctx ends.
func (h *Host) repairRoots(ctx context.Context, round uint64, dealings [][32]byte) error {
	for {
		if h.askForRoots(ctx, round, dealings); len(h.Roots.Missing(dealings, round)) == 0 {
			return nil
		}
		if !h.Sleep(ctx, HedgeDelay) {
			return ctx.Err()
		}
	}
}

// askForRoots makes one attempt to repair up to [wire.MaxRepaired] dealings. Calls that wait for a slot share the next attempt.
// It reports whether another would be of no use now: all are there, or all peers but two have given what they have, in vain.
func (h *Host) askForRoots(ctx context.Context, round uint64, dealings [][32]byte) (settled bool) {
	waiting, taken := context.WithCancel(ctx)
	defer taken()
	r, own := &h.repairs, &rootsWanted{round: round, dealings: dealings, taken: taken}
	r.waiting = append(r.waiting, own)
	if h.Acquire(waiting, &r.slots) {
		defer r.slots.Release()
		a := &repairAttempt{Host: h, request: &wire.WantRoots{Round: round}}
		a.take(own)
		r.waiting = slices.DeleteFunc(r.waiting, func(w *rootsWanted) bool { return w == own || a.take(w) })
		a.settled, a.over = a.run(ctx, h.Others, federation.Faulty+1), true
		a.ended.Broadcast()
	}
	r.waiting = slices.DeleteFunc(r.waiting, func(w *rootsWanted) bool { return w == own })
	a := own.attempt
	return a != nil && h.Until(ctx, &a.ended, func() bool { return a.over }) == nil && a.settled
}

// take adds some dealings to the request, and reports whether they fit.
func (a *repairAttempt) take(w *rootsWanted) bool {
	if w.round != a.request.Round || len(a.request.Dealings)+len(w.dealings) > wire.MaxRepaired {
		return false
	}
	a.request.Dealings, w.attempt = append(a.request.Dealings, w.dealings...), a
	w.taken()
	return true
}

// run asks so many of the holders at once, and the others as it must.
func (a *repairAttempt) run(ctx context.Context, holders []int, atOnce int) (settled bool) {
	m, peers, began := a.request, &a.repairs.peers, a.Now()
	if m.Round < a.firstUnpublished() { // no peer would reply, and a long repair must go on to the next round
		return false
	}
	a.Unlocked(func() {
		m.Dealings = a.Roots.Missing(m.Dealings, m.Round)
		a.collector = roots.NewCollector(a.Federation.ID(), a.Self, m)
	})
	a.Hedge(ctx, HedgedRequest{
		Peers:   slices.SortedStableFunc(slices.Values(holders), func(a, b int) int { return cmp.Compare(peers[a-1].took, peers[b-1].took) }),
		Initial: atOnce,
		Grace:   2*HedgeDelay + time.Duration(len(m.Dealings))*gracePerDealing,
		Done:    func() bool { return len(a.repaired) == len(m.Dealings) },
		Request: a.ask,
	})
	for i := range peers {
		if a.lied[i] || a.fellShort[i] { // or a liar that is quick would always be asked
			peers[i].took = a.Since(began)
		}
	}
	dealt, heardEnough := a.repaired, a.spoken >= len(a.Others)-federation.Faulty // late replies may still come
	if a.tryUnlocked(func() error { return a.store(ctx, dealt) }) != nil {
		return false
	}
	return len(dealt) == len(m.Dealings) || heardEnough && len(dealt) == 0
}

// ask takes in one peer's replies, and reports whether they had every dealing.
func (a *repairAttempt) ask(ctx context.Context, from int, progress func()) bool {
	began, due, given := a.Now(), len(a.request.Dealings), 0
	Call(ctx, a.Host, from, a.request, wire.MaxRoots, func(m *wire.Roots) error {
		if due <= 0 {
			return a.ReportLie(from, LieRequest, a.request.Round)
		}
		due, given = due-wire.RootsPerReply, given+len(m.Dealings)
		if a.collect(from, m); a.lied[from-1] {
			return errLied
		}
		progress()
		return nil
	})
	if due <= 0 || a.lied[from-1] {
		a.spoken++
	}
	a.repairs.peers[from-1].took = a.Since(began)
	a.fellShort[from-1] = a.lied[from-1] || given < len(a.request.Dealings)
	return !a.fellShort[from-1]
}

func (a *repairAttempt) collect(from int, m *wire.Roots) {
	var complete []*roots.Dealt
	var liars []int
	a.Unlocked(func() {
		a.collecting.Lock()
		defer a.collecting.Unlock()
		complete, liars = a.collector.Add(from, m.Dealings)
	})
	a.repaired = append(a.repaired, complete...)
	for _, liar := range liars {
		if !a.lied[liar-1] {
			a.lied[liar-1] = true
			a.ReportLie(liar, LieRepair, a.request.Round)
		}
	}
}

// store does not need the lock.
func (a *repairAttempt) store(ctx context.Context, dealt []*roots.Dealt) error {
	if err := a.Roots.Add(ctx, dealt); err != nil {
		return err
	}
	for _, d := range dealt {
		clear(d.Roots[:])
		a.Monitor.Count(Repaired)
	}
	return nil
}

// serveRoots sends a peer what the server has of some dealings, for an unpublished round that has terms.
func (h *Host) serveRoots(ctx context.Context, to int, m *wire.WantRoots, conn wire.Sender) error {
	if !slices.ContainsFunc(h.ledgerRounds(), func(v ledger.View) bool { return v.Number == m.Round }) {
		return nil
	}
	id := h.Federation.ID()
	for first := 0; first < len(m.Dealings); first += wire.RootsPerReply {
		if err := h.serveSomeRoots(ctx, id, to, m, first, conn); err != nil {
			return err
		}
	}
	return nil
}

func (h *Host) serveSomeRoots(ctx context.Context, id [32]byte, to int, m *wire.WantRoots, first int, conn wire.Sender) error {
	peer, now := &h.repairs.peers[to-1], h.Now()
	delay := peer.budget.ReserveN(now, min(wire.RootsPerReply, len(m.Dealings)-first)).DelayFrom(now)
	if delay > 0 && !h.Sleep(ctx, delay) || !h.Acquire(ctx, &peer.serving) {
		return ctx.Err()
	}
	reply := new(wire.Roots)
	h.Unlocked(func() { reply.Dealings = h.Roots.Shared(id, m, first, h.Self, to) })
	peer.serving.Release()
	defer clear(reply.Dealings)
	if m.Round < h.firstUnpublished() {
		return nil // an empty reply would say that it lacks them
	}
	return h.Send(conn, reply)
}
