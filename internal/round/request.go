package round

import (
	"context"
	"errors"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/round/task"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// No wait may depend on any two peers. So there are two ways to make a request of several.
// [Host.RetryEachPeer] asks all six, each at its own pace. [Host.Hedge] asks as few as will do, for repairs, whose replies are long.

const (
	// HedgeDelay is the least time that peers get before they count as slow.
	HedgeDelay = 500 * time.Millisecond
	// ProgressTimeout is how long a hedged request goes on without progress.
	ProgressTimeout = 5 * time.Second
)

var (
	errUnexpected = errors.New("unexpected message")
	errLied       = errors.New("the peer lied")
)

// ReportLie names a lying server to the operator, and returns an error. Nothing else
// follows: whom to trust is for people to decide.
func (h *Host) ReportLie(server int, about Lie, round uint64) error {
	h.Monitor.Lied(server, about, round)
	return errLied
}

// Call makes a request of a peer. Every reply must be of type M, and is passed to handle with the
// lock held.
func Call[M wire.Message](
	ctx context.Context, h *Host, to int, request wire.Message, limit int, handle func(M) error,
) error {
	return h.tryUnlocked(func() error {
		return h.Peers.Call(ctx, to, request, limit, func(m wire.Message) error {
			err := errUnexpected
			if reply, ok := m.(M); ok {
				h.Locked(func() { err = handle(reply) })
			}
			return err
		})
	})
}

// RetryEachPeer starts a task for each peer, which calls attempt again and again until ctx ends.
// The task pauses after each attempt that reports no progress.
func (h *Host) RetryEachPeer(ctx context.Context, group *task.Group, pause time.Duration, attempt func(from int) bool) {
	for _, from := range h.Others {
		h.Start(group, func() {
			for ctx.Err() == nil {
				if !attempt(from) {
					h.Sleep(ctx, pause)
				}
			}
		})
	}
}

// Fetch returns bytes that the ledger names by hash, and that check accepts. It takes the bytes
// from a file, or else from a peer. It returns nil if ctx ends first.
func (r *Round) Fetch(
	ctx context.Context, file string, request wire.Message, limit int, lie Lie, check func([]byte) bool,
) []byte {
	if saved, _ := r.read(file); saved != nil { // a peer has the same bytes as a file that cannot be read
		if check(saved) {
			return saved
		}
		r.Monitor.Damaged(r.Number, "the saved "+file+" is not the one that the ledger names")
	}
	requestCtx, stop := context.WithCancel(ctx)
	defer stop()
	var requests task.Group
	var found []byte
	r.RetryEachPeer(requestCtx, &requests, 2*Tick, func(from int) bool {
		Call(requestCtx, r.Host, from, request, wire.MaxControlMessage+limit, func(m *wire.Data) error {
			if !check(m.Bytes) {
				return r.ReportLie(from, lie, r.Number)
			}
			found = m.Bytes
			stop()
			return nil
		})
		return false
	})
	r.Join(&requests)
	return found
}

// A HedgedRequest is one attempt to get something that takes replies from several peers.
type HedgedRequest struct {
	Peers   []int         // all six, in the order in which to ask them
	Initial int           // how many to ask at once
	Grace   time.Duration // the least time that the last two peers get
	// Request makes the request of one peer, and reports whether that peer gave all that one peer
	// can. It calls progress whenever the attempt moves forward.
	Request func(ctx context.Context, from int, progress func()) bool
	// Done reports whether the attempt has succeeded.
	Done func() bool
}

// Hedge asks the initial peers, and then one more whenever one falls short or is
// slow. Slow means slower than the first to finish. When all are slow, the cause is
// this server's own link, and asking more would make the delay worse.
//
// The last two peers may be liars, who could keep the attempt alive with a trickle.
// So they get as long again as four took, or Grace if that is more.
func (h *Host) Hedge(ctx context.Context, req HedgedRequest) {
	ctx, cancel := context.WithCancel(ctx)
	defer h.After(HedgeDelay, cancel) // not at once: a finished call leaves its connection warm
	var changed task.Signal
	began, lastProgress := h.Now(), h.Now()
	asked, finished, wanted := 0, 0, req.Initial
	var hedgeDelay time.Duration
	var nextHedge, deadline time.Time
	ask := func(from int) {
		sufficient := req.Request(ctx, from, func() { lastProgress = h.Now(); changed.Broadcast() })
		finished++
		if finished == 1 {
			hedgeDelay = max(h.Since(began), HedgeDelay)
			nextHedge = h.Now().Add(hedgeDelay)
		}
		if finished == len(req.Peers)-federation.Faulty {
			deadline = h.Now().Add(max(h.Since(began), req.Grace))
		}
		if !sufficient || finished == wanted {
			wanted++
		}
		changed.Broadcast()
	}
	for ctx.Err() == nil && !req.Done() && finished < len(req.Peers) {
		left := ProgressTimeout - h.Since(lastProgress)
		if !deadline.IsZero() {
			left = min(left, -h.Since(deadline))
		}
		if left <= 0 {
			cancel()
			return
		}
		if finished > 0 {
			if h.Since(nextHedge) >= 0 {
				wanted, nextHedge = wanted+1, h.Now().Add(hedgeDelay)
			}
			left = min(left, -h.Since(nextHedge))
		}
		for ; asked < min(wanted, len(req.Peers)); asked++ {
			from := req.Peers[asked]
			h.Go(func() { ask(from) })
		}
		h.Wait(ctx, changed.Next(), max(left, 0))
	}
}
