package round

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/round/task"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// A Manager runs all of one server's rounds. It is safe for concurrent use.
type Manager struct {
	h      *Host
	rounds map[uint64]*Round // running, or ended and not yet erased
}

// New returns a manager that is not yet running. The key must be one of the federation's.
func New(config Config) (*Manager, error) {
	self, err := config.Federation.Number(config.Key)
	if err != nil {
		return nil, err
	}
	mgr := &Manager{h: newHost(config, self), rounds: map[uint64]*Round{}}
	mgr.h.runningRound = mgr.round
	return mgr, nil
}

// round returns the running round with that number, or nil.
func (mgr *Manager) round(n uint64) *Round {
	if r := mgr.rounds[n]; r != nil && r.Alive.Err() == nil {
		return r
	}
	return nil
}

// Run keeps a Round running for each round in the ledger that is not yet published, and erases the
// published ones. It returns once ctx has ended and nothing more will be written.
func (mgr *Manager) Run(ctx context.Context) { mgr.h.Locked(func() { mgr.run(ctx) }) }

func (mgr *Manager) run(ctx context.Context) {
	h := mgr.h
	if h.loadRoots(ctx) != nil {
		return
	}
	var tasks task.Group
	h.Start(&tasks, func() { h.keepRoots(ctx) })
	if h.Federation.Long() {
		h.Start(&tasks, func() { h.reportAble(ctx) })
	}
	h.RetryEachPeer(ctx, &tasks, 5*Tick, func(from int) bool { return h.catchUp(ctx, from) })
	var erasedFloor, erasedNext, reported uint64
	h.Until(ctx, &h.hostChanged, func() bool {
		views, next, floor := h.ledgerRounds(), h.Archive.NextRound(), h.firstUnpublished()
		if floor > erasedFloor || next > erasedNext {
			erasedFloor, erasedNext = floor, next
			h.Start(&tasks, func() {
				mgr.endRoundsBefore(floor)
				h.Unlocked(func() { h.Disk.Erase(ctx, floor, next) }) // also what an earlier run left
			})
		}
		// Acting on an old ledger would be safe, since it is a prefix of the current ledger, but it
		// would be work on rounds long over.
		caughtUp := h.Log.CaughtUp()
		h.updateHealth(caughtUp)
		for _, view := range views {
			r := mgr.round(view.Number)
			if r == nil && caughtUp && view.Number >= floor && !view.InNextEra() && ctx.Err() == nil {
				r = newRound(ctx, h, view, mgr.round(view.Number-1))
				mgr.rounds[r.Number] = r
				r.Spawn(r.run)
				h.hostChanged.Broadcast()
			}
			if r != nil {
				r.update(view)
			}
		}
		// The round may have been dropped already; peers still want to know that
		// we keep up. The round must be final, as all but the ledger's last two rounds are.
		final := len(views) > 0 && next <= views[len(views)-2].Number
		if caughtUp && final && reported < next {
			reported = next
			h.Submit(ledger.Published{Round: next - 1})
		}
		return false
	})
	mgr.endRoundsBefore(1<<64 - 1)
	h.Join(&tasks)
}

// endRoundsBefore ends and forgets the rounds with a number below floor.
func (mgr *Manager) endRoundsBefore(floor uint64) {
	var ended []*Round
	for _, n := range slices.Sorted(maps.Keys(mgr.rounds)) {
		if n < floor {
			mgr.rounds[n].cancelAlive()
			ended = append(ended, mgr.rounds[n])
		}
	}
	for _, r := range ended {
		r.end()
		delete(mgr.rounds, r.Number)
		if next := mgr.rounds[r.Number+1]; next != nil {
			next.previous = nil // or next would keep r's shares in memory
		}
	}
}

// BlockApplied says that the ledger has applied a block with these statements, whatever their
// effect. The rounds remember who said what, which the ledger does not keep.
func (mgr *Manager) BlockApplied(statements []ledger.Signed) {
	mgr.h.Locked(func() {
		now := mgr.h.Now()
		if mgr.h.blocks >= receiptBlocks && mgr.h.isSlow() {
			mgr.h.slowAt = now
		}
		mgr.h.lastBlock, mgr.h.inTouchAt, mgr.h.blockTimes[mgr.h.blocks%receiptBlocks] = now, now, now
		mgr.h.blocks++
		for _, statement := range statements {
			if e, ok := statement.Statement.(ledger.VerdictVote); ok && mgr.round(e.Round) != nil {
				mgr.round(e.Round).peerStates[statement.From-1].vote = new(e.Ballot(mgr.h.Federation))
			}
		}
		mgr.h.hostChanged.Broadcast()
	})
}

// Restored says that the ledger has jumped to a snapshot.
func (mgr *Manager) Restored() { mgr.h.Locked(mgr.h.hostChanged.Broadcast) }

// Recheck says that the log may have caught up, which no block need announce.
func (mgr *Manager) Recheck() { mgr.h.Locked(mgr.h.hostChanged.Broadcast) }

// Health reports whether the archive is behind the ledger, and whether the log has
// stalled. In either case the server should take no uploads.
func (mgr *Manager) Health() (behind, stalled bool) {
	mgr.h.Locked(func() { behind, stalled = mgr.h.archiveBehind(), mgr.h.Since(mgr.h.inTouchAt) > mgr.h.stallAfter() })
	return behind, stalled
}

// NoteInTouch says that four peers who take part in the log have been heard since t. A log that
// is silent meanwhile is only slow, for a period at most: the server takes uploads, and they are
// admitted later. A whole table's body is asked for only while the log runs.
func (mgr *Manager) NoteInTouch(t time.Time) {
	h := mgr.h
	h.Locked(func() {
		if h.Federation.Tables == federation.Factored && t.After(h.inTouchAt) && t.Sub(h.lastBlock) < h.Federation.Pace() {
			h.inTouchAt = t
			h.updateHealth(true)
		}
	})
}

// SetDeclining says whether the server is turning uploads away, for whatever reason.
func (mgr *Manager) SetDeclining(declining bool) {
	mgr.h.Locked(func() { mgr.h.setTurningAway(&mgr.h.declining, declining) })
}

// SetFrontsDown says whether so many of the server's fronts are dead or full that clients cannot count on getting in.
func (mgr *Manager) SetFrontsDown(down bool) {
	mgr.h.Locked(func() { mgr.h.setTurningAway(&mgr.h.frontsDown, down) })
}

func (h *Host) setTurningAway(reason *bool, holds bool) {
	if *reason {
		h.turnedAwayAt = h.Now()
	}
	*reason = holds
}

// NoteLateHandshake says that a caller with no other connection has had to wait long for its handshake.
func (mgr *Manager) NoteLateHandshake() { mgr.h.Locked(func() { mgr.h.lateHandshakeAt = mgr.h.Now() }) }

// NoteLateSpare says the same of a caller who has another connection.
func (mgr *Manager) NoteLateSpare() { mgr.h.Locked(func() { mgr.h.lateSpareAt = mgr.h.Now() }) }

// ReachedTip says that the ledger has, for the first time since the start, all that the other
// servers' ledgers have. Work on a round can begin sooner, on an old disk's ledger. The server may
// have promised anything up to here.
func (mgr *Manager) ReachedTip() {
	mgr.h.Locked(func() {
		for _, view := range mgr.h.ledgerRounds() {
			if r := mgr.round(view.Number); r != nil {
				r.noteStart(view)
			}
		}
	})
}

// Repairing reports whether the server is still making up for what happened to an
// unpublished round before it caught up, or lacks roots that a peer may have.
// The server can take uploads meanwhile.
func (mgr *Manager) Repairing() (repairing bool) {
	mgr.h.Locked(func() {
		floor := mgr.h.firstUnpublished()
		repairing = mgr.h.repairs.lacking || mgr.h.hasJustReplacedKey() || slices.ContainsFunc(mgr.h.ledgerRounds(), func(view ledger.View) bool {
			r := mgr.round(view.Number)
			hasItems := len(view.Buckets) > 0 || len(view.Batches) > 0 && mgr.h.Federation.Long()
			return view.Number >= floor && (hasItems && (r == nil || r.repairing()) || r != nil && r.owesNewKey())
		})
	})
	return repairing
}

// LacksSeeds reports whether the server lacks a seed of any submission admitted to a round.
func (mgr *Manager) LacksSeeds(number uint64) (lacks bool) {
	mgr.h.Locked(func() {
		r := mgr.round(number)
		lacks = r != nil && r.lacksSeeds(len(r.Buckets))
	})
	return lacks
}

// HasTexts reports whether the server has opened the posts of a round that is not yet published.
func (mgr *Manager) HasTexts(number uint64) (has bool) {
	mgr.h.Locked(func() {
		r := mgr.round(number)
		has = r != nil && r.hasTexts()
	})
	return has
}

// HandleRequest sends the replies to a peer's request. This is all that a peer can ask of the
// rounds.
func (mgr *Manager) HandleRequest(ctx context.Context, from int, request wire.Message, conn Replier) (err error) {
	mgr.h.Locked(func() { err = mgr.handleRequest(ctx, from, request, conn) })
	return err
}

func (mgr *Manager) handleRequest(ctx context.Context, from int, request wire.Message, conn Replier) error {
	byTable := func(r *Round) error { return r.table.Serve(ctx, from, request, conn) }
	switch m := request.(type) {
	case *wire.Subscribe:
		if r := mgr.awaitRound(ctx, m.Round); r != nil {
			if err := r.serveFeed(ctx, from, conn); err != nil {
				return err
			}
		} else if views := mgr.h.ledgerRounds(); len(views) > 0 && m.Round < views[0].Number {
			return nil // that is for WantRounds, of which a peer gets only a few at once
		}
		slots := &mgr.h.limits[from-1].sendSlots
		if !mgr.h.Acquire(ctx, slots) {
			return ctx.Err()
		}
		defer slots.Release()
		return mgr.h.serveRounds(conn, m.Round, 1)
	case *wire.WantRounds:
		return mgr.h.serveRounds(conn, m.From, roundsPerCall)
	case *wire.WantBatches:
		return mgr.serve(m.Round, conn, func(r *Round) error { return r.batches.serve(from, m, conn) })
	case *wire.WantUnlogged:
		return mgr.serve(m.Round, conn, func(r *Round) error { return r.entry.serveUnlogged(from, conn) })
	case *wire.WantRoots:
		return mgr.h.serveRoots(ctx, from, m, conn)
	case *wire.WantAttendance:
		return mgr.h.serveAttendance(ctx, m.Round, conn)
	case *wire.WantAudit:
		return mgr.serve(m.Round, conn, byTable)
	case *wire.WantSum:
		return mgr.serve(m.Round, conn, func(r *Round) error { return r.serveSum(conn) })
	case *wire.WantRecord:
		return mgr.serve(m.Round, conn, func(r *Round) error { return r.serveRecord(conn) })
	case *wire.WantProducts:
		return mgr.serve(m.Round, conn, byTable)
	case *wire.WantFragments:
		return mgr.serve(m.Round, conn, byTable)
	case *wire.WantBucket:
		return mgr.serve(m.Round, conn, byTable)
	}
	return mgr.h.ReportLie(from, LieRequest, mgr.h.Archive.NextRound())
}

// serve has a round reply to a peer, if the round is running.
func (mgr *Manager) serve(number uint64, conn Replier, reply func(*Round) error) error {
	r := mgr.round(number)
	if r == nil {
		return nil
	}
	defer r.hangUpAfter(r.Alive, conn)()
	return reply(r)
}

// awaitRound is like round, but allows for the requester being a block ahead.
func (mgr *Manager) awaitRound(ctx context.Context, n uint64) (r *Round) {
	ctx, cancel := mgr.h.Timeout(ctx, time.Second)
	defer cancel()
	mgr.h.Until(ctx, &mgr.h.hostChanged, func() bool { r = mgr.round(n); return r != nil || n < mgr.h.Archive.NextRound() })
	return r
}
