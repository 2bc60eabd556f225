package server

import (
	"encoding/binary"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/receipt"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
	"github.com/lanternwall/lanternwall/internal/whole/audit"
	"github.com/lanternwall/lanternwall/internal/whole/field"
	"github.com/lanternwall/lanternwall/internal/whole/pad"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// A bucket is up to 256 clients that the log admitted together.
type bucket struct {
	index   int
	members []receipt.Member
	tree    *receipt.Tree

	// The sums are set once, before summed is closed. The fragment sum stays nil
	// if the verdict came first.
	summed   chan struct{}
	fragment field.Vector
	key      pad.Key
	claims   []audit.ClaimShare

	signatures [federation.Size][]byte // guarded by round.mu
	signed     int
}

// A place is where a client is in the round.
type place struct {
	bucket   *bucket
	position int
}

func (p place) member() receipt.Member { return p.bucket.members[p.position] }

// admit starts work on each bucket that appears in the ledger.
func (r *round) admit() {
	for index := 0; ; index++ {
		b := &bucket{index: index, summed: make(chan struct{})}
		if r.await(r.ctx, func() bool { return index < len(r.view.Buckets) }) != nil {
			return
		}
		r.mu.Lock()
		b.members = r.view.Buckets[index]
		r.mu.Unlock()
		b.tree = receipt.NewTree(r.s.fed, r.number, index, b.members)
		r.change(func() {
			r.buckets = append(r.buckets, b)
			b.fragment = r.savedSums[index]
			for i, m := range b.members {
				r.admitted[m.Client] = place{b, i}
			}
		})
		r.tasks.Go(func() { r.sumBucket(b) })
	}
}

// sumBucket adds up a bucket and then signs it. Only the fragment sum is saved:
// the rest comes from the seeds, which are on disk already.
func (r *round) sumBucket(b *bucket) {
	saved := b.fragment != nil
	if !saved {
		b.fragment = r.fragmentSum(b)
	}
	held, err := r.obtain(r.ctx, b.members, false)
	if err != nil {
		return
	}
	b.key = r.addKeys(held)
	b.claims = make([]audit.ClaimShare, len(held))
	for i, h := range held {
		b.claims[i] = h.Held.ClaimShare(r.s.self)
	}
	close(b.summed)

	if b.fragment == nil {
		return
	}
	if !saved {
		record := append(binary.BigEndian.AppendUint32(nil, uint32(b.index)), b.fragment.Bytes()...)
		if r.s.persist(r.ctx, func() error { return r.sumsFile.Append(record) }) != nil {
			return
		}
	}
	signature := b.tree.Sign(r.s.Key)
	r.say(&wire.Endorsement{Bucket: uint32(b.index), Signature: signature})
	r.endorse(b, r.s.self, signature)
}

// fragmentSum returns a bucket's fragment sum, or nil if the verdict came first.
// It gets what it lacks in the cheapest way that is open: by borrowing the sum,
// by waiting for forwards, or by repair.
func (r *round) fragmentSum(b *bucket) field.Vector {
	began := time.Now()
	for {
		held, missing := r.lookup(b.members, true)
		// Six sums are as many bytes as the repair of two submissions.
		borrow := func() bool { return len(missing) > 2 && r.mayBorrow(b) }
		repair := func() bool { return !borrow() && !r.forwardsComing(began) && !r.yields() }
		switch {
		case len(missing) == 0:
			return r.addFragments(held)
		case time.Since(began) < repairGrace || r.yields():
		case repair():
			r.repairAll(r.undecided, missing, true, repair)
		case borrow():
			if sum := r.borrowSum(b); sum != nil {
				return sum
			}
		}
		if _, missing = r.lookup(missing, true); len(missing) > 0 && !wait.For(r.undecided, tick) {
			return nil
		}
	}
}

func (r *round) addFragments(held []*holding) field.Vector {
	sum := make(field.Vector, r.scheme.FragmentLen())
	for _, h := range held {
		sum.Add(h.fragment)
	}
	return sum
}

func (r *round) addKeys(held []*holding) pad.Key {
	seeds := make([]submission.Held, len(held))
	for i, h := range held {
		seeds[i] = h.Held
	}
	return r.scheme.KeyShare(r.s.self, seeds)
}

func (r *round) loadSums() (err error) {
	var records [][]byte
	if r.sumsFile, records, err = r.openSpool("sums", 4+field.WordSize*r.scheme.FragmentLen()); err != nil {
		return err
	}
	r.savedSums = map[int]field.Vector{}
	for _, record := range records {
		if sum, err := field.Parse(record[4:], r.scheme.FragmentLen()); err == nil {
			r.savedSums[int(binary.BigEndian.Uint32(record))] = sum
		}
	}
	return nil
}

// endorse adds a valid signature to a bucket. The fifth sends the receipts.
func (r *round) endorse(b *bucket, server int, signature []byte) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if b.signatures[server-1] != nil {
		return
	}
	b.signatures[server-1] = signature
	if b.signed++; b.signed == federation.Quorum {
		for _, m := range b.members {
			r.sendReceipt(m.Client)
		}
	}
}

// sendReceipt sends a client its receipt, if there is one and the client is
// waiting for it here. The caller holds r.mu.
func (r *round) sendReceipt(client uint32) {
	conn, p := r.waiting[client], r.admitted[client]
	if conn == nil || p.bucket == nil || p.bucket.signed < federation.Quorum {
		return
	}
	delete(r.waiting, client)
	signatures := p.bucket.signatures
	go func() { // a client that does not read must delay nobody
		conn.Send(&wire.Receipt{Round: r.number, Bytes: p.bucket.tree.Receipt(p.position, signatures).Bytes()})
	}()
}
