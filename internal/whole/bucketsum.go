package whole

import (
	"context"
	"errors"
	"slices"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/round"
	"github.com/lanternwall/lanternwall/internal/whole/field"
	"github.com/lanternwall/lanternwall/internal/whole/share"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// A server that comes back in the middle of a round lacks every fragment, and repairing them one by
// one would move three times the round's bytes. But sums of fragments lie on quadratics too. If
// five peers' sums of a bucket agree, this server's own sum follows, for a hundredth of those
// bytes. Two liars can prevent five sums from agreeing, which is why this is only a short cut.
// Fragments are ciphertext, so nothing secret is opened.

// mayFetchSum reports whether fetching the peers' sums is worth a try. It is not before five
// servers have given receipts, nor soon after a failure: the peers may be waiting for this
// server's repair.
func (w *wholeTable) mayFetchSum(b *round.Bucket) bool {
	return b.ReceiptedBy >= federation.Quorum && w.r.Since(w.lastSumFailure) >= round.ProgressTimeout
}

// fetchBucketSum returns this server's fragment sum of a bucket from the sums of five peers, or nil.
func (w *wholeTable) fetchBucketSum(b *round.Bucket) (own field.Vector) {
	if !w.r.Acquire(w.r.Unaudited, &w.repairSlots) {
		return nil
	}
	defer w.repairSlots.Release()
	if !w.mayFetchSum(b) {
		return nil
	}
	var peerSums round.Shares
	size, request := w.scheme.FragmentLen(), &wire.WantBucket{Round: w.r.Number, Bucket: uint32(b.Index)}
	w.r.Hedge(w.r.Unaudited, round.HedgedRequest{
		Peers: w.r.Others, Initial: len(w.r.Others), Grace: round.HedgeDelay,
		Done: func() bool { return own != nil },
		Request: func(ctx context.Context, from int, _ func()) bool {
			round.Call(ctx, w.r.Host, from, request, wire.MaxControlMessage+field.ElementSize*size, func(m *wire.Fragment) error {
				if peerSums[from-1] != nil {
					return errors.New("a second sum")
				}
				peerSums[from-1] = m.Bytes
				return nil
			})
			if own == nil {
				if sum := w.interpolateSum(peerSums); sum != nil {
					own = sum
				}
			}
			return true
		},
	})
	if own == nil {
		w.lastSumFailure = w.r.Now()
	}
	return own
}

// interpolateSum returns the fragment sum of this server that follows from five peers' sums, or nil.
func (w *wholeTable) interpolateSum(peerSums round.Shares) (own field.Vector) {
	var liars []int
	w.r.Unlocked(func() {
		opened, agrees := openVectors(peerSums, w.scheme.FragmentLen())
		if opened == nil {
			return
		}
		for i, sum := range peerSums {
			if len(sum) > 0 && !agrees(i+1, sum) {
				liars = append(liars, i+1)
			}
		}
		own = make(field.Vector, w.scheme.FragmentLen())
		share.Fragment(own, slices.Concat(opened.Coefficients[:]...), w.r.Self)
	})
	for _, liar := range liars {
		w.r.ReportLie(liar, round.LieRepair, w.r.Number)
	}
	return own
}

// serveBucket sends a peer the sum of this server's fragments of a bucket, if it has that sum.
func (w *wholeTable) serveBucket(to int, index uint32, conn wire.Sender) error {
	b := w.buckets[int(index)]
	if b == nil {
		return nil
	}
	return w.send(to, conn, &wire.Fragment{Bytes: b.sum.Bytes()})
}
