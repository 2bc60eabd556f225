package round

import (
	"slices"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/batch"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// A Bucket is up to 256 claims that the log admitted together.
type Bucket struct {
	Index       int
	Refs        []submission.Ref
	ReceiptedBy int // how many servers, of which two may have lied

	prepared bool // this server has every claim, and its seeds
	receipts [federation.Size][]submission.MAC
	released bool // its receipts go to clients as they come
}

// startBuckets starts work on each bucket that is new in the ledger.
func (r *Round) startBuckets() {
	for len(r.buckets) < len(r.Buckets) {
		b := &Bucket{Index: len(r.buckets), Refs: r.Buckets[len(r.buckets)]}
		r.buckets = append(r.buckets, b)
		for i, ref := range b.Refs {
			r.batches.admit(ref)
			r.receipts.admit(ref.Client, b, i)
		}
		r.admitted += len(b.Refs)
		r.Spawn(func() { r.prepare(b) })
	}
}

// prepare gets a bucket's claims and roots onto the disk, hands them to the table, and gives the receipts.
// What this server's own MAC said of a claim no longer matters: an honest server has found its own right.
func (r *Round) prepare(b *Bucket) {
	bodies, err := r.batches.await(b.Refs)
	if err != nil {
		return
	}
	if r.Federation.Long() && b.Index < r.bucketsAtStart { // small buckets are quicker to repair all together
		r.Until(r.Alive, &r.hostChanged, func() bool { return !r.isRepairingStanding() })
	}
	var held []submission.Held
	var receipts []submission.MAC
	var missing [][32]byte
	derive := func() { held, receipts, missing = r.derive(b.Refs, bodies) }
	for r.Unlocked(derive); missing != nil; r.Unlocked(derive) {
		if r.repairRoots(r.Alive, r.Number, missing) != nil || !r.Sleep(r.Alive, 0) {
			return
		}
	}
	mayReceipt := r.table.Prepare(b, held)
	if b.prepared = true; !mayReceipt {
		return
	}
	for r.Disk.Failing() { // it could not be relied on to finish the round
		if !r.Sleep(r.Alive, Tick) {
			return
		}
	}
	r.appendToFeed(&wire.Receipts{Bucket: uint32(b.Index), MACs: receipts})
	r.receipts.add(b, r.Self, receipts)
}

// derive returns the seeds and receipts of admitted claims, or else the dealings whose roots are missing.
// It does not need the lock.
func (r *Round) derive(
	refs []submission.Ref, bodies []*batch.Batch,
) (held []submission.Held, receipts []submission.MAC, missing [][32]byte) {
	headers, seeds := make([]submission.Header, len(refs)), make([]submission.Seeds, len(refs))
	held, receipts = make([]submission.Held, len(refs)), make([]submission.MAC, len(refs))
	var roots submission.ServerRoots
	defer clear(roots[:])
	for i, ref := range refs {
		headers[i] = bodies[i].Header(int(ref.Place))
		if !r.Roots.Get(&headers[i], &roots) {
			missing = append(missing, headers[i].Dealing)
			continue
		}
		roots.Seeds(&headers[i], r.Self, &seeds[i])
		key := roots.MACKey(&headers[i], r.Self)
		held[i] = submission.Held{Header: &headers[i], Seeds: &seeds[i]}
		receipts[i] = key.Receipt(bodies[i].ClaimHash(int(ref.Place)), ref.Stands)
	}
	return held, receipts, missing
}

// repairing reports whether the server may lack something of the round that it promised to keep
// before its disk was lost. If the server reported itself healthy meanwhile, operators who rebuild
// their servers one after another could lose a seed between them.
//
// After the close a server also promises the sum and the record, in votes that a liar can
// keep from the log until later. So only publication ends the doubt about such a round.
func (r *Round) repairing() bool {
	return r.closedAtStart || r.oldPassMayCount() || r.lacksSeeds(r.bucketsPromised)
}

// noteStart notes how far the round may have come in the server's earlier runs.
func (r *Round) noteStart(view ledger.View) {
	r.bucketsAtStart, r.batchesAtStart, r.closedAtStart = len(view.Buckets), len(view.Batches), !view.Closed.IsZero()
	r.bucketsPromised = r.bucketsAtStart
}

// oldPassMayCount reports whether a long round has a pending item that an earlier run may have passed. The
// ledger need not have the pass, since a liar can hold it back. No clock can tell: items lapse by served time.
func (r *Round) oldPassMayCount() bool {
	return r.Federation.Long() && !r.closed() && r.FirstPending < r.batchesAtStart
}

// lacksSeeds reports whether the server lacks any seed of the round's first n buckets.
func (r *Round) lacksSeeds(n int) bool {
	return len(r.buckets) < n || slices.ContainsFunc(r.buckets[:n], func(b *Bucket) bool { return !b.prepared })
}
