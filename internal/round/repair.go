package round

import (
	"cmp"
	"context"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/receipt"
	"github.com/lanternwall/lanternwall/internal/round/task"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// See "Repair" in docs/protocol.md.

// honestHolders is how many honest servers hold each admitted submission, at least. Between them
// they have every seed.
const honestHolders = federation.Quorum - federation.Faulty

// repairBatch returns how many submissions are asked for in one request.
func repairBatch(attachments bool) int {
	if attachments {
		return 32
	}
	return receipt.MaxBucketSize
}

// A RepairGoal says what a repair must get of each submission. Every repair gets the seeds.
type RepairGoal struct {
	// Reached reports whether a submission needs no repair.
	Reached func(receipt.SubmissionID) bool
	// NewCollector, if set, makes the repair ask for the peers' attachments too.
	NewCollector func(receipt.SubmissionID) Collector
}

// A Collector is given each peer's checked attachment of one submission. It reports whether it
// needs no more. It may release the lock.
type Collector func(from int, attachment []byte) (done bool)

func (g RepairGoal) wantsAttachments() bool { return g.NewCollector != nil }

// Missing returns the submissions that need repair.
func (g RepairGoal) Missing(submissions []receipt.SubmissionID) (missing []receipt.SubmissionID) {
	for _, m := range submissions {
		if !g.Reached(m) {
			missing = append(missing, m)
		}
	}
	return missing
}

// SeedsGoal returns the goal of a repair that gets only the seeds.
func (r *Round) SeedsGoal() RepairGoal { return RepairGoal{Reached: r.hasSeeds} }

// GetOrRepair returns the holdings of admitted submissions, in order. It first repairs those whose
// seeds the server lacks.
func (r *Round) GetOrRepair(ctx context.Context, submissions []receipt.SubmissionID) ([]*Holding, error) {
	if err := r.RepairAll(ctx, submissions, r.SeedsGoal()); err != nil {
		return nil, err
	}
	held, _ := r.Lookup(submissions)
	return held, nil
}

// RepairAll retries until the goal is reached for all these admitted submissions, or ctx ends.
func (r *Round) RepairAll(ctx context.Context, submissions []receipt.SubmissionID, goal RepairGoal) error {
	for first := true; ; first = false {
		missing := goal.Missing(submissions)
		if len(missing) == 0 {
			return nil
		}
		if ctx.Err() != nil || !first && !r.Sleep(ctx, Tick) {
			return ctx.Err()
		}
		r.Repair(ctx, missing, goal, func() bool { return true })
	}
}

// Repair makes one attempt at each batch that is still worthwhile once it may start.
func (r *Round) Repair(ctx context.Context, missing []receipt.SubmissionID, goal RepairGoal, worthwhile func() bool) {
	var batches task.Group
	for batch := range slices.Chunk(missing, repairBatch(goal.wantsAttachments())) {
		if r.Acquire(ctx, &r.RepairSlots) {
			r.Start(&batches, func() {
				defer r.RepairSlots.Release()
				if worthwhile() {
					r.repair(ctx, batch, goal)
				}
			})
		}
	}
	r.Join(&batches)
}

// A partialRepair is what a repair has got of one submission so far.
type partialRepair struct {
	hash    [32]byte
	seeds   submission.SeedCollector
	collect Collector // nil if only the seeds are wanted
}

func (r *Round) repair(ctx context.Context, batch []receipt.SubmissionID, goal RepairGoal) {
	batch = goal.Missing(batch)
	pending := map[uint32]*partialRepair{} // by client; removed when complete
	for _, m := range batch {
		pending[m.Client] = &partialRepair{hash: m.Header}
		if goal.wantsAttachments() {
			pending[m.Client].collect = goal.NewCollector(m)
		}
	}
	if len(pending) == 0 {
		return
	}
	r.Hedge(ctx, HedgedRequest{
		Peers: r.peersToAsk(), Initial: honestHolders, Grace: ProgressTimeout,
		Done: func() bool { return len(pending) == 0 },
		Request: func(ctx context.Context, from int, progress func()) bool {
			helped, err := r.fetchForRepair(ctx, from, pending, goal.wantsAttachments(), progress)
			r.limits[from-1].repairFailures++
			if err == nil && helped > 0 { // a trickle is no help
				r.limits[from-1].repairFailures = 0
			}
			return helped == len(batch)
		},
	})
	// These seeds are on other honest disks, so one try at saving them is enough.
	held, _ := r.Lookup(batch)
	held = slices.DeleteFunc(held, func(h *Holding) bool { return !goal.Reached(h.submissionID()) })
	oneAttempt, cancel := context.WithCancel(ctx)
	cancel()
	r.saveHeld(oneAttempt, held)
}

// peersToAsk returns the peers in an order that differs from one call to the next. Peers that have
// lately failed to help with a repair come last.
func (r *Round) peersToAsk() []int {
	peers := slices.Clone(r.Others)
	random := rand.New(rand.NewPCG(uint64(r.Now().UnixNano()), uint64(r.Self)))
	random.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
	slices.SortStableFunc(peers, func(a, b int) int {
		return cmp.Compare(r.limits[a-1].repairFailures, r.limits[b-1].repairFailures)
	})
	return peers
}

// fetchForRepair fetches one peer's parts of the pending submissions, and returns how many
// submissions that peer helped with.
func (r *Round) fetchForRepair(
	ctx context.Context, from int, pending map[uint32]*partialRepair, attachments bool, progress func(),
) (helped int, err error) {
	// In order, so that the parts of one submission come together.
	request := &wire.WantHeld{Round: r.Number, Attachments: attachments, Clients: slices.Sorted(maps.Keys(pending))}
	asked := map[[32]byte]bool{}
	for _, client := range request.Clients {
		asked[pending[client].hash] = true
	}
	if len(asked) == 0 {
		return 0, nil
	}
	err = Call(ctx, r.Host, from, request, wire.MaxControlMessage+r.layout.Claim+r.layout.Attachment, func(m *wire.Held) error {
		var header *submission.Header
		r.Unlocked(func() { header = r.checkRepairReply(from, m, asked) })
		if header == nil {
			return r.ReportLie(from, LieRepair, r.Number)
		}
		if len(m.Attachment) > 0 || !attachments {
			helped++
		}
		partial := pending[header.Client]
		if partial == nil {
			return nil
		}
		partial.seeds.Add(m.Seeds, from, r.Self)
		if attachments && (len(m.Attachment) == 0 || !partial.collect(from, m.Attachment)) {
			return nil
		}
		seeds := partial.seeds.Seeds()
		if seeds == nil {
			return nil
		}
		if pending[header.Client] != nil { // another reply may have completed it while the lock was released
			r.storeHolding(Holding{Held: submission.Held{Header: header, Seeds: seeds}, hash: partial.hash})
			r.Monitor.Count(Repaired)
			delete(pending, header.Client)
			progress()
		}
		return nil
	})
	return helped, err
}

// checkRepairReply returns the header of a reply that was asked for and is valid, or nil. An honest
// server's reply always is. It does not need the lock.
func (r *Round) checkRepairReply(from int, m *wire.Held, asked map[[32]byte]bool) *submission.Header {
	header, err := submission.ParseHeader(m.Header)
	if err != nil {
		return nil
	}
	hash := header.Hash()
	if !asked[hash] || !r.isValidClaim(header) || !header.CheckRepairSeeds(m.Seeds, from, r.Self) ||
		len(m.Attachment) > 0 && r.checkPart(header, from, m.Attachment) != nil {
		return nil
	}
	delete(asked, hash)
	return header
}

// serveRepair sends a peer this server's parts of admitted submissions: only those seeds that the
// client dealt to that peer too and, if the peer asks, what the table attaches.
func (r *Round) serveRepair(to int, m *wire.WantHeld, conn wire.Sender) error {
	for _, client := range m.Clients {
		p, h := r.admitted[client], r.held[client]
		if p.bucket == nil || h == nil || h.submissionID() != p.submissionID() || h.Seeds == nil {
			continue
		}
		// An honest peer needs each submission's seeds once, and its attachment once.
		peer := &r.peerStates[to-1]
		peer.repairsServed++
		if peer.repairsServed > 2*len(r.admitted) && !r.waitToResend(r.Alive, to, len(r.table.Attachment(h.submissionID()))) {
			return nil
		}
		reply, attachment := new(wire.Held), noAttachment
		if m.Attachments {
			attachment = r.table.AttachToRepair(to, h.submissionID(), h.Header)
		}
		r.Unlocked(func() {
			reply.Header, reply.Seeds, reply.Attachment = h.Header.Bytes(), h.Seeds.For(r.Self, to), attachment()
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

// repairing reports whether the server may lack something of the round that it promised to keep
// before its disk was lost. If the server reported itself healthy meanwhile, operators who rebuild
// their servers one after another could lose a seed between them.
//
// After the close a server also promises the sum and the record, in votes that a liar can
// keep from the log until later. So only publication ends the doubt about such a round.
func (r *Round) repairing() bool { return r.closedAtStart || r.lacksSeeds(r.bucketsAtStart) }

// lacksSeeds reports whether the server lacks any seed of the round's first n buckets.
func (r *Round) lacksSeeds(n int) bool {
	return len(r.buckets) < n || slices.ContainsFunc(r.buckets[:n], func(b *Bucket) bool { return !b.prepared })
}
