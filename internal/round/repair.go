package round

import (
	"cmp"
	"context"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/lanternwall/lanternwall/internal/receipt"
	"github.com/lanternwall/lanternwall/internal/round/task"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// Three honest servers hold each admitted submission. Between them they have every
// seed, and three pieces give all the others. See "Repair" in docs/protocol.md.
const lenders = 3

// repairBatch returns how many submissions are asked for in one request.
func repairBatch(pieces bool) int {
	if pieces {
		return 32
	}
	return receipt.MaxMembers
}

// GetOrRepair returns the holdings of admitted members, in order, having repaired
// those whose pieces, or else whose seeds, the server lacks.
func (r *Round) GetOrRepair(ctx context.Context, members []receipt.Member, pieces bool) ([]*Holding, error) {
	for first := true; ; first = false {
		held, missing := r.Lookup(members, pieces)
		if len(missing) == 0 {
			return held, nil
		}
		if ctx.Err() != nil || !first && !r.Sleep(ctx, Tick) {
			return nil, ctx.Err()
		}
		r.Repair(ctx, missing, pieces, func() bool { return true })
	}
}

// Repair makes one attempt at each batch that is still worthwhile when its turn comes.
func (r *Round) Repair(ctx context.Context, missing []receipt.Member, pieces bool, worthwhile func() bool) {
	var batches task.Group
	for batch := range slices.Chunk(missing, repairBatch(pieces)) {
		if r.Acquire(ctx, &r.Repairs) {
			r.Start(&batches, func() {
				defer r.Repairs.Release()
				if worthwhile() {
					r.repair(ctx, batch, pieces)
				}
			})
		}
	}
	r.Join(&batches)
}

// A wreck is the checked parts of one submission so far.
type wreck struct {
	hash   [32]byte
	seeds  submission.SeedCollector
	pieces map[int][]byte // by lender
}

func (r *Round) repair(ctx context.Context, batch []receipt.Member, pieces bool) {
	_, batch = r.Lookup(batch, pieces)
	wrecks := map[uint32]*wreck{} // by client; removed when whole
	for _, m := range batch {
		wrecks[m.Client] = &wreck{hash: m.Header, pieces: map[int][]byte{}}
	}
	if len(wrecks) == 0 {
		return
	}
	r.Hedge(ctx, HedgedRequest{
		Peers: r.helpfulFirst(), First: lenders, Linger: ProgressTimeout,
		Done: func() bool { return len(wrecks) == 0 },
		Ask: func(ctx context.Context, from int, progress func()) bool {
			gave, err := r.borrow(ctx, from, wrecks, pieces, progress)
			if r.peers[from-1].failures++; err == nil && gave > 0 { // a trickle is no help
				r.peers[from-1].failures = 0
			}
			return gave == len(batch)
		},
	})
	// These seeds are on other honest disks, so one try at saving them is enough.
	held, _ := r.Lookup(batch, pieces)
	held = slices.DeleteFunc(held, func(h *Holding) bool { return h.Seeds == nil })
	once, cancel := context.WithCancel(ctx)
	cancel()
	r.saveHeld(once, held)
}

// helpfulFirst returns the peers in an order that differs from one call to the next,
// those that have lately failed to help with a repair last.
func (r *Round) helpfulFirst() []int {
	peers := slices.Clone(r.Others)
	dice := rand.New(rand.NewPCG(uint64(r.Now().UnixNano()), uint64(r.Self)))
	dice.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
	slices.SortStableFunc(peers, func(a, b int) int { return cmp.Compare(r.peers[a-1].failures, r.peers[b-1].failures) })
	return peers
}

// borrow fetches from one peer its parts of what is not yet whole, and returns how
// many submissions it helped with.
func (r *Round) borrow(ctx context.Context, from int, wrecks map[uint32]*wreck, pieces bool, progress func()) (gave int, err error) {
	// In order, so that the parts of one submission come together.
	request := &wire.WantHeld{Round: r.Number, Attachments: pieces, Clients: slices.Sorted(maps.Keys(wrecks))}
	asked := map[[32]byte]bool{}
	for _, client := range request.Clients {
		asked[wrecks[client].hash] = true
	}
	if len(asked) == 0 {
		return 0, nil
	}
	err = Call(ctx, r.Host, from, request, wire.Small+r.layout.Claim+r.layout.Piece, func(m *wire.Held) error {
		var header *submission.Header
		if r.Unlocked(func() { header = r.checkLent(from, m, asked) }); header == nil {
			return r.ReportLie(from, LieRepair, r.Number)
		}
		if len(m.Attachment) > 0 || !pieces {
			gave++
		}
		w := wrecks[header.Client]
		if w == nil {
			return nil
		}
		if w.seeds.Add(m.Seeds, from, r.Self); len(m.Attachment) > 0 && len(w.pieces) < lenders {
			w.pieces[from] = m.Attachment
		}
		if w.seeds.Seeds() == nil || pieces && len(w.pieces) < lenders {
			return nil
		}
		h := Holding{Held: submission.Held{Header: header, Seeds: w.seeds.Seeds()}, hash: w.hash, rebuilt: true}
		if pieces {
			// It is right because the three are. It must not be checked against the
			// header, in which a hostile client may have put any hash for it.
			r.Unlocked(func() { h.Piece = r.table.Rebuild(w.pieces, r.Self) })
			r.Seen.Rebuild = r.Now()
		}
		if wrecks[header.Client] != nil {
			r.keep(h)
			r.Monitor.Count(Repaired)
			delete(wrecks, header.Client)
			progress()
		}
		return nil
	})
	return gave, err
}

// checkLent returns the header of a part that was asked for and is right, or nil. An
// honest server's always is. It needs no turn.
func (r *Round) checkLent(from int, m *wire.Held, asked map[[32]byte]bool) *submission.Header {
	header, err := submission.ParseHeader(m.Header)
	if err != nil {
		return nil
	}
	hash := header.Hash()
	if !asked[hash] || !r.soundClaim(header) || !header.CheckRepairSeeds(m.Seeds, from, r.Self) || len(m.Attachment) > 0 && r.check(header, from, m.Attachment) != nil {
		return nil
	}
	delete(asked, hash)
	return header
}

// serveRepair gives a peer this server's parts of admitted submissions: the
// piece, which is no secret, and only those seeds that the client dealt to
// that peer too.
func (r *Round) serveRepair(to int, m *wire.WantHeld, conn wire.Sender) error {
	for _, client := range m.Clients {
		p, h := r.admitted[client], r.held[client]
		if p.bucket == nil || h == nil || h.member() != p.member() || h.Seeds == nil {
			continue
		}
		// An honest peer needs each submission's seeds once, and its piece once.
		peer := &r.heard[to-1]
		if peer.lent++; peer.lent > 2*len(r.admitted) && !r.resend(r.Alive, to, len(h.Piece)) {
			return nil
		}
		reply := new(wire.Held)
		if m.Attachments && r.peers[to-1].lending.AllowN(r.Now(), 1) {
			reply.Attachment = slices.Clone(h.Piece) // the round may end, and reuse its memory
		}
		r.Unlocked(func() {
			reply.Header, reply.Seeds = h.Header.Bytes(), h.Seeds.For(r.Self, to)
			if h.rebuilt && r.check(h.Header, r.Self, reply.Attachment) != nil {
				reply.Attachment = nil
			}
		})
		if !r.table.WaitToSend(to, reply.Attachment) {
			return nil
		}
		if err := r.Send(conn, reply); err != nil {
			return err
		}
	}
	return nil
}

// repairing reports whether the server may lack something of the round that it promised to
// keep before its disk was lost. If it called itself well meanwhile, operators who rebuild
// their servers in turn could lose a seed between them.
//
// After the close a server also promises the sum and the record, in votes that a liar can
// keep from the log until later. So only publication ends the doubt about such a round.
func (r *Round) repairing() bool { return r.closedAtStart || r.lacksSeeds(r.bucketsAtStart) }

// lacksSeeds reports whether the server lacks any seed of the round's first n buckets.
func (r *Round) lacksSeeds(n int) bool {
	return len(r.buckets) < n || slices.ContainsFunc(r.buckets[:n], func(b *Bucket) bool { return !b.prepared })
}
