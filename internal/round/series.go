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

// A Manager is all of one server's rounds. It is safe for concurrent use.
type Manager struct {
	h      *Host
	rounds map[uint64]*Round // running, or ended and not yet erased
}

// New returns a series that is not yet running. The key must be one of the federation's.
func New(config Config) (*Manager, error) {
	self, err := config.Federation.Number(config.Key)
	if err != nil {
		return nil, err
	}
	s := &Manager{h: newHost(config, self), rounds: map[uint64]*Round{}}
	s.h.running = s.round
	return s, nil
}

// round returns the running round with that number, or nil.
func (s *Manager) round(n uint64) *Round {
	if r := s.rounds[n]; r != nil && r.Alive.Err() == nil {
		return r
	}
	return nil
}

// Run keeps one round running for each in the ledger that is not yet published, and
// erases those that are. It returns once ctx has ended and nothing more will be written.
func (s *Manager) Run(ctx context.Context) { s.h.Locked(func() { s.run(ctx) }) }

func (s *Manager) run(ctx context.Context) {
	h := s.h
	var tasks task.Group
	h.retryEachPeer(ctx, &tasks, 5*Tick, func(from int) bool { return h.catchUp(ctx, from) })
	var erased, reported uint64
	h.Until(ctx, &h.news, func() bool {
		views, next, floor := h.views(), h.Archive.Next(), h.floor()
		if floor > erased {
			erased = floor
			h.Start(&tasks, func() {
				s.endBelow(floor)
				h.Unlocked(func() { h.Disk.Erase(ctx, floor) }) // also what an earlier run left
			})
		}
		// Acting on an old ledger would be safe, since it is a prefix of the true
		// one, but it would be work on rounds long over.
		level := h.Log.CaughtUp()
		h.noteBlock(level)
		for _, view := range views {
			r := s.round(view.Number)
			if r == nil && level && view.Number >= floor && !view.InNextEra() && ctx.Err() == nil {
				r = newRound(ctx, h, view, s.round(view.Number-1))
				s.rounds[r.Number] = r
				r.Spawn(r.run)
				h.news.Broadcast()
			}
			if r != nil {
				r.update(view)
			}
		}
		// The round may have been dropped already; peers still want to know that
		// we keep up. It must be decided, as all but the ledger's last two are.
		decided := len(views) > 0 && next <= views[len(views)-2].Number
		if level && decided && reported < next {
			reported = next
			h.Submit(ledger.Published{Round: next - 1})
		}
		return false
	})
	s.endBelow(1<<64 - 1)
	h.Join(&tasks)
}

func (s *Manager) endBelow(floor uint64) {
	var over []*Round
	for _, n := range slices.Sorted(maps.Keys(s.rounds)) {
		if n < floor {
			s.rounds[n].stop()
			over = append(over, s.rounds[n])
		}
	}
	for _, r := range over {
		r.end()
		delete(s.rounds, r.Number)
		if next := s.rounds[r.Number+1]; next != nil {
			next.before = nil // or it would keep this one's shares in memory
		}
	}
}

// BlockApplied says that the ledger has applied a block with these statements, whatever their
// effect. The rounds remember who said what, which the ledger does not keep.
func (s *Manager) BlockApplied(statements []ledger.Signed) {
	s.h.Locked(func() {
		s.h.lastBlock = s.h.Now()
		for _, statement := range statements {
			switch e := statement.Statement.(type) {
			case ledger.VerdictVote:
				if r := s.round(e.Round); r != nil {
					r.heard[statement.From-1].vote = &e.Verdict
				}
			case ledger.Holdings:
				if r := s.round(e.Round); r != nil {
					r.noteHoldings(statement.From, e)
				}
			}
		}
		s.h.news.Broadcast()
	})
}

// Restored says that the ledger has jumped to a snapshot.
func (s *Manager) Restored() { s.h.Locked(s.h.news.Broadcast) }

// Recheck says that the log may have become level, which no block need announce.
func (s *Manager) Recheck() { s.h.Locked(s.h.news.Broadcast) }

// Health reports whether the archive is behind the ledger, and whether the log has
// stalled. In either case the server should take no uploads.
func (s *Manager) Health() (behind, silent bool) {
	s.h.Locked(func() { behind, silent = s.h.behind(), s.h.LogStalled() })
	return behind, silent
}

// Repairing reports whether the server is still making up for what happened to an
// unpublished round before it caught up. It can take uploads meanwhile.
func (s *Manager) Repairing() (repairing bool) {
	s.h.Locked(func() {
		floor := s.h.floor()
		repairing = slices.ContainsFunc(s.h.views(), func(view ledger.View) bool {
			r := s.round(view.Number)
			return view.Number >= floor && len(view.Buckets) > 0 && (r == nil || r.repairing())
		})
	})
	return repairing
}

// LacksSeeds reports whether the server lacks a seed of any submission admitted to a round.
func (s *Manager) LacksSeeds(number uint64) (lacks bool) {
	s.h.Locked(func() {
		r := s.round(number)
		lacks = r != nil && r.lacksSeeds(len(r.Buckets))
	})
	return lacks
}

// CheckOffer decides what to say to a client, known by its key, that shows a header. After
// Send, the client uploads a body of the size returned, and its packets.
// See "Submitting" in docs/protocol.md.
func (s *Manager) CheckOffer(key ed25519.PublicKey, header *submission.Header, again bool) (reply wire.Reply, body int) {
	var client ledger.Client
	s.h.Log.View(func(l *ledger.Ledger) { client, _ = l.Client(header.Client) })
	if !key.Equal(client.Key) || !s.h.signed(header, key) {
		return wire.Refused, 0
	}
	hash := header.Hash()
	s.h.Locked(func() {
		switch r := s.round(header.Round); {
		case r != nil:
			reply, body = r.consider(header, hash, client.Standing, again), r.layout.Body
		case header.Round < s.h.floor():
			reply = wire.Closed
		default:
			reply = wire.Early
		}
	})
	return reply, body
}

// Upload takes a submission whose header was answered with Send. The body is no
// longer the caller's.
func (s *Manager) Upload(sub *submission.Submission) (err error) {
	s.h.Locked(func() {
		if r := s.round(sub.Header.Round); r != nil {
			err = r.forward(sub)
		}
	})
	return err
}

// SendReceipt sends a client its receipt, as soon as there is one.
func (s *Manager) SendReceipt(header *submission.Header, to wire.Sender) {
	s.h.Locked(func() {
		if r := s.round(header.Round); r != nil {
			r.waiting[header.Client] = to
			r.sendReceipt(header.Client)
		}
	})
}

// ForwardCost returns how many honest forwards have as many bytes as this one: at least one.
func (s *Manager) ForwardCost(m *wire.Forward) (weight int) {
	honest := 0
	s.h.Locked(func() {
		for _, r := range s.rounds {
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
func (s *Manager) HandleForward(from int, m *wire.Forward) {
	header, err := submission.ParseHeader(m.Header)
	if err == nil {
		hash := header.Hash()
		s.h.Locked(func() {
			if r := s.round(header.Round); r != nil {
				err = r.receive(from, header, hash, m)
			}
		})
	}
	if err != nil {
		s.h.Locked(func() { s.h.Monitor.Count(Rejected) })
	}
}

// HandleRequest sends the replies to a peer's request. This is all that a peer can ask of the rounds.
func (s *Manager) HandleRequest(ctx context.Context, from int, request wire.Message, conn wire.Sender) (err error) {
	s.h.Locked(func() { err = s.answer(ctx, from, request, conn) })
	return err
}

func (s *Manager) answer(ctx context.Context, from int, request wire.Message, conn wire.Sender) error {
	switch m := request.(type) {
	case *wire.Subscribe:
		if r := s.awaitRound(ctx, m.Round); r != nil {
			if err := r.serveFeed(ctx, from, conn); err != nil {
				return err
			}
		} else if views := s.h.views(); len(views) > 0 && m.Round < views[0].Number {
			return nil // that is for WantRounds, of which a peer gets only a few at once
		}
		sending := &s.h.peers[from-1].sending
		if !s.h.Acquire(ctx, sending) {
			return ctx.Err()
		}
		defer sending.Release()
		return s.h.serveRounds(conn, m.Round, 1)
	case *wire.WantRounds:
		return s.h.serveRounds(conn, m.From, roundsPerCall)
	case *wire.WantHeld:
		if r := s.round(m.Round); r != nil && len(m.Clients) <= repairBatch(m.Attachments) {
			return r.serveRepair(from, m, conn)
		}
	case *wire.WantSum:
		if r := s.round(m.Round); r != nil {
			return r.serveSum(conn)
		}
	case *wire.WantRecord:
		if r := s.round(m.Round); r != nil {
			return r.serveRecord(conn)
		}
	case *wire.WantBucket:
		if r := s.round(m.Round); r != nil {
			return r.table.ServeBucket(from, m.Bucket, conn)
		}
	default:
		return s.h.ReportLie(from, LieRequest, s.h.Archive.Next())
	}
	return nil
}

// awaitRound is like round, but allows for the asker being a block ahead.
func (s *Manager) awaitRound(ctx context.Context, n uint64) (r *Round) {
	ctx, cancel := s.h.Timeout(ctx, time.Second)
	defer cancel()
	s.h.Until(ctx, &s.h.news, func() bool { r = s.round(n); return r != nil || n < s.h.Archive.Next() })
	return r
}
