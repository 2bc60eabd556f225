package whole

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/round"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/whole/audit"
	"github.com/lanternwall/lanternwall/internal/whole/field"
	"github.com/lanternwall/lanternwall/internal/whole/pad"
	"github.com/lanternwall/lanternwall/internal/whole/upload"
)

const (
	sumsFile = "sums"
	// grace is the least time that pulls get, before their fragments are got in another way.
	grace = 200 * time.Millisecond
)

// A bucket is what this server has of up to 256 clients that were admitted together.
type bucket struct {
	*round.Bucket
	held   []submission.Held
	claims []*claim

	sum    field.Vector // of the fragments; nil until then, or if five servers audited the round first
	key    pad.Key
	shares []audit.ClaimShare
}

// An admission is a client's admitted claim.
type admission struct {
	*claim
	bucket *bucket
}

// Prepare adds up a bucket. Only the fragment sum is saved: the rest comes from the
// claims and roots, which are on disk already.
func (w *wholeTable) Prepare(admitted *round.Bucket, held []submission.Held) bool {
	w.factors.Prepare(admitted, held) // first, since a rescue must not depend on fragments
	held = slices.DeleteFunc(slices.Clone(held), func(h submission.Held) bool { return isContributor(h.Header.Client) })
	if len(held) == 0 {
		return true
	}
	if w.r.Await(w.r.Alive, func() bool { return w.savedSums != nil }) != nil {
		return false
	}
	b, batches := &bucket{Bucket: admitted, held: held, sum: w.savedSums[admitted.Index]}, w.r.Batches
	w.r.Unlocked(func() { b.claims = claimsOf(withoutContributions(admitted.Refs), held, batches) })
	for _, c := range b.claims {
		w.admitted[c.Client] = admission{c, b}
	}
	saved := b.sum != nil
	if !saved {
		b.sum = w.fragmentSum(b)
	}
	w.r.Unlocked(func() {
		b.key = w.scheme.KeyShare(w.r.Self, held)
		b.shares = make([]audit.ClaimShare, len(held))
		for i, h := range held {
			b.shares[i] = upload.ClaimShare(w.r.Self, h)
		}
	})
	w.buckets[b.Index] = b
	w.r.Changed.Broadcast()
	if saved || b.sum == nil {
		return saved
	}
	record := binary.BigEndian.AppendUint32(slices.Clip(b.sum.Bytes()), uint32(b.Index))
	return w.r.Save(w.r.Alive, sumsFile, record) == nil
}

// isContributor reports whether a claim is a server's contribution. That has no body, and only the factors use it.
func isContributor(client uint32) bool {
	_, is := submission.ContributorOf(client)
	return is
}

func withoutContributions(refs []submission.Ref) []submission.Ref {
	return slices.DeleteFunc(slices.Clone(refs), func(ref submission.Ref) bool { return isContributor(ref.Client) })
}

// claimsOf returns a bucket's claims. The ledger keeps the batch of each.
func claimsOf(refs []submission.Ref, held []submission.Held, batches []ledger.Batch) []*claim {
	claims, from := make([]*claim, len(refs)), 0
	for i, ref := range refs {
		if batches[from].Hash != ref.Batch {
			from = slices.IndexFunc(batches, func(b ledger.Batch) bool { return b.Hash == ref.Batch })
		}
		claims[i] = newClaim(held[i].Header, batches[from].Entry)
	}
	return claims
}

func (w *wholeTable) loadSums() {
	size := field.ElementSize * w.scheme.FragmentLen()
	records, err := w.r.Load(sumsFile, size+4)
	if err != nil {
		return
	}
	w.savedSums = map[int]field.Vector{}
	for _, record := range records {
		if sum, err := field.Parse(record[:size], w.scheme.FragmentLen()); err == nil {
			w.savedSums[int(binary.BigEndian.Uint32(record[size:]))] = sum
		}
	}
	w.r.Changed.Broadcast()
}

// fragmentSum returns a bucket's fragment sum, or nil if five servers audited the round first.
// It gets missing fragments in the cheapest way that is open: by fetching the peers' sums,
// by pulling, or by repair.
func (w *wholeTable) fragmentSum(b *bucket) field.Vector {
	for since := w.r.Now(); ; {
		missing := w.missing(b.claims)
		// Six sums are as many bytes as the repair of two fragments.
		shouldFetchSum := func() bool { return len(missing) > 2 && w.mayFetchSum(b.Bucket) }
		switch {
		case len(missing) == 0:
			return w.sumOf(b.claims)
		case w.yields():
			since = w.r.Now()
		case !shouldFetchSum():
			w.want(missing)
			w.repair(w.r.Unaudited, missing, func(c *claim) bool { return !shouldFetchSum() && w.mayRepair(c, since) })
		case w.r.Since(since) >= grace:
			if sum := w.fetchBucketSum(b.Bucket); sum != nil {
				return sum
			}
		}
		if len(w.missing(missing)) > 0 && !w.r.Sleep(w.r.Unaudited, round.Tick) {
			return nil
		}
	}
}
