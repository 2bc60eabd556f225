package round

import (
	"context"
	"crypto/ed25519"
	"maps"
	"slices"
	"time"

	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/round/task"
	"github.com/lanternwall/lanternwall/internal/submission"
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
	var tasks task.Group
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
		mgr.h.lastBlock = mgr.h.Now()
		mgr.h.blocks++
		for _, statement := range statements {
			switch e := statement.Statement.(type) {
			case ledger.VerdictVote:
				if r := mgr.round(e.Round); r != nil {
					r.peerStates[statement.From-1].vote = &e.Verdict
				}
			case ledger.Holdings:
				if r := mgr.round(e.Round); r != nil {
					r.recordHoldings(statement.From, e)
				}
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
	mgr.h.Locked(func() { behind, stalled = mgr.h.archiveBehind(), mgr.h.LogStalled() })
	return behind, stalled
}

// SetDeclining says whether the server is turning uploads away, for whatever reason.
func (mgr *Manager) SetDeclining(declining bool) {
	mgr.h.Locked(func() { mgr.h.declining = declining })
}

// NoteLateHandshake says that a caller with no other connection has had to wait long for its handshake.
func (mgr *Manager) NoteLateHandshake() { mgr.h.Locked(func() { mgr.h.lateHandshakeAt = mgr.h.Now() }) }

// ReachedTip says that the ledger has, for the first time since the start, all that the other
// servers' ledgers have. Work on a round can begin sooner, on an old disk's ledger. The server may
// have promised anything up to here.
func (mgr *Manager) ReachedTip() {
	mgr.h.Locked(func() {
		for _, view := range mgr.h.ledgerRounds() {
			if r := mgr.round(view.Number); r != nil {
				r.bucketsAtStart, r.closedAtStart = len(view.Buckets), !view.Closed.IsZero()
			}
		}
	})
}

// Repairing reports whether the server is still making up for what happened to an
// unpublished round before it caught up. The server can take uploads meanwhile.
func (mgr *Manager) Repairing() (repairing bool) {
	mgr.h.Locked(func() {
		floor := mgr.h.firstUnpublished()
		repairing = slices.ContainsFunc(mgr.h.ledgerRounds(), func(view ledger.View) bool {
			r := mgr.round(view.Number)
			return view.Number >= floor && len(view.Buckets) > 0 && (r == nil || r.repairing())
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

// CheckOffer decides the reply to a client, known by its key, that offers a header. After
// Send, the client uploads a body of the size returned, and its packets.
// See "Submitting" in docs/protocol.md.
func (mgr *Manager) CheckOffer(
	key ed25519.PublicKey, header *submission.Header, again bool,
) (reply wire.Reply, body int) {
	var client ledger.Client
	mgr.h.Log.View(func(l *ledger.Ledger) { client, _ = l.Client(header.Client) })
	if !key.Equal(client.Key) || !mgr.h.isSigned(header, key) {
		return wire.Refused, 0
	}
	hash := header.Hash()
	mgr.h.Locked(func() {
		switch r := mgr.round(header.Round); {
		case r != nil:
			reply, body = r.replyToOffer(header, hash, client.Standing, again), r.layout.Body
		case header.Round < mgr.h.firstUnpublished():
			reply = wire.Closed
		default:
			reply = wire.Early
		}
	})
	return reply, body
}

// Upload takes a submission whose header was answered with Send. The body is no
// longer the caller's.
func (mgr *Manager) Upload(sub *submission.Submission) (err error) {
	mgr.h.Locked(func() {
		if r := mgr.round(sub.Header.Round); r != nil {
			err = r.forward(sub)
		}
	})
	return err
}

// SendReceipt sends a client its receipt, as soon as there is one.
func (mgr *Manager) SendReceipt(header *submission.Header, to wire.Sender) {
	mgr.h.Locked(func() {
		if r := mgr.round(header.Round); r != nil {
			r.receiptConns[header.Client] = to
			r.sendReceipt(header.Client)
		}
	})
}

// ForwardCost returns how many honest forwards have as many bytes as m. The cost is at least one.
func (mgr *Manager) ForwardCost(m *wire.Forward) (cost int) {
	honest := 0
	mgr.h.Locked(func() {
		for _, r := range mgr.rounds {
			honest = max(honest, submission.BaseHeaderSize+r.layout.Claim+submission.PacketSize+r.layout.Attachment)
		}
	})
	if honest == 0 {
		return 1 // no round is running, so no size is wrong
	}
	return max(1, (len(m.Header)+len(m.Packet)+len(m.Attachment))/honest)
}

// HandleForward takes a part that an entry forwarded. A failure blames nobody: the entry
// cannot see inside a packet, and the client cannot stop a hostile entry.
func (mgr *Manager) HandleForward(from int, m *wire.Forward) {
	header, err := submission.ParseHeader(m.Header)
	if err == nil {
		hash := header.Hash()
		mgr.h.Locked(func() {
			if r := mgr.round(header.Round); r != nil {
				err = r.handleForward(from, header, hash, m)
			}
		})
	}
	if err != nil {
		mgr.h.Locked(func() { mgr.h.Monitor.Count(Rejected) })
	}
}

// HandleRequest sends the replies to a peer's request. This is all that a peer can ask of the
// rounds.
func (mgr *Manager) HandleRequest(ctx context.Context, from int, request wire.Message, conn Replier) (err error) {
	mgr.h.Locked(func() { err = mgr.handleRequest(ctx, from, request, conn) })
	return err
}

func (mgr *Manager) handleRequest(ctx context.Context, from int, request wire.Message, conn Replier) error {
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
	case *wire.WantHeld:
		if len(m.Clients) > repairBatch(m.Attachments) {
			return nil
		}
		return mgr.serve(m.Round, conn, func(r *Round) error { return r.serveRepair(from, m, conn) })
	case *wire.WantAudit:
		return mgr.serve(m.Round, conn, func(r *Round) error { return r.serveAudit(conn) })
	case *wire.WantSum:
		return mgr.serve(m.Round, conn, func(r *Round) error { return r.serveSum(conn) })
	case *wire.WantRecord:
		return mgr.serve(m.Round, conn, func(r *Round) error { return r.serveRecord(conn) })
	case *wire.WantProducts:
		return mgr.serve(m.Round, conn, func(r *Round) error { return r.table.ServeProducts(ctx, from, m, conn) })
	case *wire.WantBucket:
		return mgr.serve(m.Round, conn, func(r *Round) error { return r.table.ServeBucket(from, m.Bucket, conn) })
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
