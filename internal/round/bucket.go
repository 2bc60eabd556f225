package round

import (
	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/receipt"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// A Bucket is up to 256 clients that the log admitted together.
type Bucket struct {
	Index       int
	Submissions []receipt.SubmissionID
	SignedBy    int // how many servers

	prepared   bool // this server has every submission's seeds
	tree       *receipt.Tree
	signatures [federation.Size][]byte
}

// A bucketPosition is where an admitted client is in the round.
type bucketPosition struct {
	bucket   *Bucket
	position int
}

func (p bucketPosition) submissionID() receipt.SubmissionID { return p.bucket.Submissions[p.position] }

// watchBuckets starts work on each bucket that appears in the ledger.
func (r *Round) watchBuckets() {
	for r.Await(r.Alive, func() bool { return len(r.buckets) < len(r.Buckets) }) == nil {
		b := &Bucket{Index: len(r.buckets), Submissions: r.Buckets[len(r.buckets)]}
		r.Unlocked(func() { b.tree = receipt.NewTree(r.Federation, r.Number, b.Index, b.Submissions) })
		r.buckets = append(r.buckets, b)
		for i, m := range b.Submissions {
			r.admitted[m.Client] = bucketPosition{b, i}
		}
		r.Changed.Broadcast()
		r.Spawn(func() { r.signBucket(b) })
	}
}

// signBucket signs a bucket, once the table has prepared that bucket and its seeds are on disk.
func (r *Round) signBucket(b *Bucket) {
	maySign := r.table.Prepare(b)
	b.prepared = true
	if held, _ := r.Lookup(b.Submissions); !maySign || r.saveHeld(r.Alive, held) != nil {
		return
	}
	for r.Disk.Failing() { // it could not be relied on to finish the round
		if !r.Sleep(r.Alive, Tick) {
			return
		}
	}
	var signature []byte
	r.Unlocked(func() { signature = b.tree.Sign(r.Key) })
	r.appendToFeed(&wire.BucketSignature{Bucket: uint32(b.Index), Signature: signature})
	r.addBucketSignature(b, r.Self, signature)
}

func (r *Round) handleBucketSignature(from int, m *wire.BucketSignature) {
	// The peer may have seen the bucket's block a moment before this server.
	if r.Await(r.Alive, func() bool { return uint64(m.Bucket) < uint64(len(r.buckets)) }) != nil {
		return
	}
	b, valid := r.buckets[m.Bucket], false
	r.Unlocked(func() { valid = b.tree.Verify(from, m.Signature) })
	if !valid {
		r.ReportLie(from, LieReceipt, r.Number)
		return
	}
	r.addBucketSignature(b, from, m.Signature)
}

// addBucketSignature adds a valid signature to a bucket. The fifth signature sends the receipts.
func (r *Round) addBucketSignature(b *Bucket, server int, signature []byte) {
	if b.signatures[server-1] != nil {
		return
	}
	b.signatures[server-1] = signature
	b.SignedBy++
	if b.SignedBy == federation.Quorum {
		for _, m := range b.Submissions {
			r.sendReceipt(m.Client)
		}
	}
}

// sendReceipt sends a client its receipt, if five servers have signed its bucket and the client is
// waiting at this server.
func (r *Round) sendReceipt(client uint32) {
	conn, p := r.receiptConns[client], r.admitted[client]
	if conn == nil || p.bucket == nil || p.bucket.SignedBy < federation.Quorum {
		return
	}
	delete(r.receiptConns, client)
	signatures := p.bucket.signatures
	r.Go(func() { // a client that does not read must delay nobody
		r.Unlocked(func() {
			conn.Send(&wire.Receipt{Round: r.Number, Bytes: p.bucket.tree.Receipt(p.position, signatures).Bytes()})
		})
	})
}
